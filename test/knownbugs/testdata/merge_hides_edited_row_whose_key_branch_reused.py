#!/usr/bin/env python3
# A branch deletes ann and gives bob her key. The node changes ann's key and edits her. A merge keeps a row that the node has edited, but this one
# hides ann, and keeps her visit as an orphan (H15). 58b8968 and be1e750 show ann, but hide bob. In the control, the branch gives her key to a new
# row.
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
    "DELETE FROM patients WHERE id = 1",
    "INSERT INTO patients VALUES (1, 'cay', NULL)" if IS_CONTROL else "UPDATE patients SET id = 1 WHERE id = 2",
)
node.commit_statements("USE main", "UPDATE patients SET id = 4, phone = '555' WHERE id = 1", "CALL mesh_merge('work')")
actual = node.run_query("SELECT name, phone FROM visits LEFT JOIN patients ON patient = patients.id")
report_result(actual == [["ann", "555"]], [["ann", "555"]], actual)
