#!/usr/bin/env python3
"""On a late laptop, `restore` omits a child if gc has pruned both its deletion and a later commit that reused its key.

CASE_CONTROL=1 gives the other row its own key, and the restore is then complete or refused.
"""

import json
import os

from harness import SqlError, create_cluster, report_result, sync_nodes

server, other_server, laptop = create_cluster(
    3,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT)",
    "CREATE TABLE allergies (id INT PRIMARY KEY, patient_id INT, substance TEXT,"
    " FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 'old'), (2, 'old')",
    "INSERT INTO allergies VALUES (1, 1, 'penicillin')",
)
laptop.run_query("UPDATE patients SET phone = 'new' WHERE id = 1")
server.run_query("DELETE FROM patients WHERE id = 1")
server.run_query(f"INSERT INTO allergies VALUES ({2 if os.environ.get('CASE_CONTROL') else 1}, 2, 'latex')")
sync_nodes(server, other_server)
server.get_json("gc", "--older-than", "0s")
sync_nodes(laptop, server)
conflict_id = laptop.get_value("SELECT id FROM mesh_conflicts")
expected = "a refusal, or penicillin in a row or a conflict"
try:
    laptop.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
except SqlError as error:
    report_result(True, expected, error)
state = json.dumps([laptop.run_query(f"SELECT * FROM {table}") for table in ("allergies", "mesh_conflicts")])
report_result("penicillin" in state, expected, state)
