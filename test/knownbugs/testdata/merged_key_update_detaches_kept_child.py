#!/usr/bin/env python3
# A branch deletes Ann, whom the server edits. The merge keeps her and her visit's reference, in conflicts. The branch then changes
# only the visit's key. The next merge detaches the visit and closes its conflict, although nobody on the branch saw the kept reference
# (B6). The control omits the key update.
import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL), (2, 'Bob', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 1)",
    "CALL mesh_branch('work')",
)
server.run_query("UPDATE patients SET phone = '555' WHERE id = 1")
server.run_query("DELETE FROM `main@work`.patients WHERE id = 1")
server.run_query("CALL mesh_merge('work')")
if not IS_CONTROL:
    server.run_query("UPDATE `main@work`.visits SET id = 8")
server.run_query("CALL mesh_merge('work')")
patient = server.get_value("SELECT MAX(patient) FROM visits")
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'visits'"))
report_result(patient == "1" or conflict_count > 0, "patient='1' or a conflict in visits", f"{patient=}, {conflict_count=}")
