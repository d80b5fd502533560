#!/usr/bin/env python3
# A branch deletes a parent, which cascades. The node edits the parent and drops the foreign key. The merge keeps the parent, and deletes its child
# without a conflict. In the control the branch drops the foreign key instead.
import os

from harness import create_cluster, report_result

DROP, is_control = ["ALTER TABLE c DROP FOREIGN KEY f"], bool(os.environ.get("CASE_CONTROL"))
(a,) = create_cluster(
    1,
    "CREATE TABLE p (id INT PRIMARY KEY, v INT)",
    "INSERT INTO p VALUES (1,1)",
    "CREATE TABLE c (id INT PRIMARY KEY, p INT, CONSTRAINT f FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
    "INSERT INTO c VALUES (7,1)",
    "CALL mesh_branch('w')",
)
a.commit_statements("USE `main@w`", "DELETE FROM p", *(DROP if is_control else []))
a.commit_statements("USE main", "UPDATE p SET v=5", *([] if is_control else DROP), "CALL mesh_merge('w')")
rows, conflicts = a.run_query("SELECT * FROM c"), a.run_query("SELECT kind, row_key FROM mesh_conflicts WHERE table_name='c'")
report_result(bool(rows or conflicts), "child 7 shown or in a conflict", f"rows={rows}, conflicts={conflicts}")
