#!/usr/bin/env python3
# A branch gives Ann a visit and deletes her. The node edits her name, which is in a column group with the unchanged referenced code.
# The merge keeps Ann, but her visit stays NULL with no conflict of its own. The control has no column group.
import os

from harness import create_cluster, report_result

GROUP_COMMENT = "" if os.environ.get("CASE_CONTROL") == "1" else "COMMENT 'mesh:group=identity'"
(node,) = create_cluster(
    1,
    f"CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20) {GROUP_COMMENT}, code INT UNIQUE {GROUP_COMMENT})",
    "INSERT INTO patients VALUES (1, 'Ann', 10)",
    "CREATE TABLE visits (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES patients (code) ON DELETE SET NULL)",
    "CALL mesh_branch('work')",
)
node.commit_statements("USE `main@work`", "INSERT INTO visits VALUES (7, 10)", "DELETE FROM patients WHERE id = 1")
node.commit_statements("USE main", "UPDATE patients SET name = 'Anne' WHERE id = 1", "CALL mesh_merge('work')")
rows = node.run_query("SELECT visits.id, name FROM visits LEFT JOIN patients USING (code)")
report_result(rows == [["7", "Anne"]], [["7", "Anne"]], rows)
