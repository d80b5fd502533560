#!/usr/bin/env python3
# A branch gives Bob's visit to Ann and deletes her. The server deletes Bob, merges, reverts the merge and reverts that revert.
# `restore` of Ann leaves the visit detached, with no conflict of its own (M19). The control omits the reverts.
import os

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL), (2, 'Bob', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 2)",
    "CALL mesh_branch('work')",
)
laptop.run_query("UPDATE patients SET phone = '555' WHERE id = 1")
server.commit_statements("USE `main@work`", "UPDATE visits SET patient = 1", "DELETE FROM patients WHERE id = 1")
server.commit_statements("USE main", "DELETE FROM patients WHERE id = 2")
commit_id = server.get_value("CALL mesh_merge('work')")
for _ in range(0 if IS_CONTROL else 2):
    commit_id = server.get_value(f"CALL mesh_revert('{commit_id}')")
sync_nodes(server, laptop)
for (conflict_id,) in server.run_query("SELECT id FROM mesh_conflicts WHERE table_name = 'patients' AND kind = 'delete' ORDER BY row_key"):
    server.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
patient = server.get_value("SELECT patient FROM visits")
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'visits'"))
report_result(patient == "1" or conflict_count > 0, "patient='1' or a conflict in visits", f"{patient=}, {conflict_count=}")
