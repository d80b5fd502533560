#!/usr/bin/env python3
# A branch deletes patient 1, which clears the guardian of patient 2, and later deletes patient 2. After the merge, `restore` of patient
# 2 also returns patient 1, with no conflict: the merge has lost the cleared reference. The control runs the statements on
# the node.
import os

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone INT, guardian_id INT,"
    " FOREIGN KEY (guardian_id) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO patients VALUES (1, 0, NULL), (2, 0, 1)",
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "DELETE FROM patients WHERE id = 1",
    "DELETE FROM patients WHERE id = 2",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE patients SET phone = 5 WHERE id = 2")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
actual, expected = server.run_query("SELECT * FROM patients ORDER BY id"), [["2", "5", None]]
report_result(actual == expected, expected, actual)
