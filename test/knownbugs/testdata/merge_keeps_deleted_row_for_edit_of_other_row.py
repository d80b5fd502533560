#!/usr/bin/env python3
# A branch deletes bob, gives ann his key, and deletes ann. The node changes only bob's key. The merge keeps ann and her visit, which nobody edited
# (H14, B5). 58b8968 and be1e750 delete her. In the control, ann gets an unused key.
import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'ann', NULL), (2, 'bob', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE)",
    "INSERT INTO visits VALUES (10, 1)",
    "CALL mesh_branch('work')",
)
node.commit_statements(
    "USE `main@work`",
    "DELETE FROM patients WHERE id = 2",
    f"UPDATE patients SET id = {3 if IS_CONTROL else 2} WHERE id = 1",
    "DELETE FROM patients WHERE name = 'ann'",
)
node.commit_statements("USE main", "UPDATE patients SET id = 4 WHERE id = 2", "CALL mesh_merge('work')")
actual = node.run_query("SELECT id, name FROM patients WHERE name = 'ann'")
report_result(actual == [], "no row of ann", actual)
