#!/usr/bin/env python3
# A branch with unmerged work is refreshed after the node changed Ann's code. It gives her a visit and deletes her, while the node
# edits her name. The merge keeps Ann, but her visit stays NULL with no conflict of its own. The control has no work before the refresh.
import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), code INT UNIQUE)",
    "INSERT INTO patients VALUES (1, 'Ann', 10)",
    "CREATE TABLE visits (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES patients (code) ON DELETE SET NULL)",
    "CALL mesh_branch('work')",
)
if not IS_CONTROL:
    node.commit_statements("USE `main@work`", "INSERT INTO patients VALUES (2, 'Bob', 20)")
node.commit_statements("USE main", "UPDATE patients SET code = 11 WHERE id = 1", "CALL mesh_branch_refresh('work')")
node.commit_statements("USE `main@work`", "INSERT INTO visits VALUES (7, 11)", "DELETE FROM patients WHERE id = 1")
node.commit_statements("USE main", "UPDATE patients SET name = 'Anne' WHERE id = 1", "CALL mesh_merge('work')")
rows = node.run_query("SELECT visits.id, name FROM visits LEFT JOIN patients USING (code)")
report_result(rows == [["7", "Anne"]], [["7", "Anne"]], rows)
