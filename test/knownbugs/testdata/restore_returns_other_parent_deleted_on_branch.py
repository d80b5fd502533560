#!/usr/bin/env python3
"""A branch deletes a doctor (SET NULL), later deletes a patient (CASCADE), and is merged. `restore` of the patient returns the doctor too, with no conflict.

CASE_CONTROL=1 runs the branch's statements on the node."""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE doctors (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, doctor INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE,"
    " FOREIGN KEY (doctor) REFERENCES doctors (id) ON DELETE SET NULL)",
    "INSERT INTO doctors VALUES (2, 'Bob')",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "INSERT INTO visits VALUES (7, 1, 2)",
    "CALL mesh_branch('work')",
)
database = "main" if os.environ.get("CASE_CONTROL") else "`main@work`"
server.commit_statements(f"DELETE FROM {database}.doctors", f"DELETE FROM {database}.patients", "CALL mesh_merge('work')")
laptop.run_query("UPDATE patients SET name = 'Anna'")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
doctors = server.run_query("SELECT * FROM doctors")
report_result(
    doctors == [],
    "no doctor, since he was deleted separately",
    f"{doctors}, conflict_count={server.get_value('SELECT COUNT(*) FROM mesh_conflicts')}",
)
