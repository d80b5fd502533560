#!/usr/bin/env python3
# A branch inserts a visit of Ann and deletes her, which sets its reference to NULL. After the merge and gc, a late laptop's
# `restore` leaves the visit detached, with no conflict and no refusal (M19, R5). The key is a DECIMAL, so the NULL has no marks.
# The control omits gc.
import os

from harness import SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop, witness = create_cluster(
    3,
    "CREATE TABLE patients (id DECIMAL(3) PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', NULL)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient DECIMAL(3), FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "CALL mesh_branch('work')",
)
laptop.run_query("UPDATE patients SET phone = '555'")
server.commit_statements("INSERT INTO `main@work`.visits VALUES (7, 1)", "DELETE FROM `main@work`.patients", "CALL mesh_merge('work')")
sync_nodes(server, witness)
if not IS_CONTROL:
    server.run_command("gc", "--older-than", "0s").check_returncode()
sync_nodes(server, laptop)
try:
    laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
except SqlError as error:
    report_result("gc removed" in str(error), "a refusal that names gc", error)
assert_rows_or_conflict(laptop, "SELECT patient FROM visits", [["1"]])
