#!/usr/bin/env python3
# A branch gives Ann a visit and another key, and deletes her. The server deletes her too. After the merge, `restore` leaves
# the visit detached, with no conflict (M19). In the control, only the branch deletes her.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT,"
    " FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL ON UPDATE CASCADE)",
    "CALL mesh_branch('work')",
)
laptop.run_query("UPDATE patients SET phone = '555'")
if not IS_CONTROL:
    server.run_query("DELETE FROM patients")
server.run_query("INSERT INTO `main@work`.visits VALUES (7, 1)")
server.commit_statements("UPDATE `main@work`.patients SET id = 11", "DELETE FROM `main@work`.patients", "CALL mesh_merge('work')")
sync_nodes(server, laptop)
conflict_id = laptop.get_value("SELECT id FROM mesh_conflicts WHERE table_name = 'patients'")
laptop.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT patient FROM visits", [["1"]])
