#!/usr/bin/env python3
# A branch gives Ann's visit to Bob and deletes him, which sets the reference to NULL. The server deletes Ann and merges. `restore`
# of Bob leaves the visit detached, with no conflict (M19; docs/history.md, Merging rows). d66b3e67 does too. The control keeps Ann.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 1)",
    "CALL mesh_branch('work')",
)
server.commit_statements("INSERT INTO patients VALUES (2, 'Bob', NULL)", "CALL mesh_branch_refresh('work')")
sync_nodes(server, laptop)
laptop.run_query("UPDATE patients SET phone = '555' WHERE id = 2")
if not IS_CONTROL:
    server.run_query("DELETE FROM patients WHERE id = 1")
server.run_query("UPDATE `main@work`.visits SET patient = 2")
server.commit_statements("DELETE FROM `main@work`.patients WHERE id = 2", "CALL mesh_merge('work')")
sync_nodes(server, laptop)
conflict_id = laptop.get_value("SELECT id FROM mesh_conflicts WHERE table_name = 'patients'")
laptop.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT patient FROM visits", [["2"]])
