#!/usr/bin/env python3
"""`restore` omits a child that the parent's deletion cascaded to, without a conflict, if another row has taken the child's key.

CASE_CONTROL=1 gives the other row its own key.
"""

import json
import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT)",
    "CREATE TABLE allergies (id INT PRIMARY KEY, patient_id INT, substance TEXT,"
    " FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 'old'), (2, 'old')",
    "INSERT INTO allergies VALUES (1, 1, 'penicillin')",
)
laptop.run_query("UPDATE patients SET phone = 'new' WHERE id = 1")
allergy_id = 2 if os.environ.get("CASE_CONTROL") else 1
server.commit_statements("DELETE FROM patients WHERE id = 1", f"INSERT INTO allergies VALUES ({allergy_id}, 2, 'latex')")
sync_nodes(server, laptop)
conflict_id = server.get_value("SELECT id FROM mesh_conflicts")
server.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
state = json.dumps([server.run_query(f"SELECT * FROM {table}") for table in ("allergies", "mesh_conflicts")])
report_result("penicillin" in state, "penicillin in a row or a conflict", state)
