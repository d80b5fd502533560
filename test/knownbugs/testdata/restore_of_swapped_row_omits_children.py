#!/usr/bin/env python3
"""One node exchanges the keys of two rows, and another deletes both. `restore` of one of them omits its children.

With CASE_CONTROL=1, the other row is not deleted.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, code INT UNIQUE)",
    "CREATE TABLE allergies (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES patients (code) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 10), (2, 20)",
    "INSERT INTO allergies VALUES (1, 10)",
)
laptop.commit_statements("BEGIN", "UPDATE patients SET id = id + 10", "UPDATE patients SET id = 13 - id", "COMMIT")
server.run_query("DELETE FROM patients WHERE id = 1")
if not os.environ.get("CASE_CONTROL"):
    server.run_query("DELETE FROM patients WHERE id = 2")
sync_nodes(server, laptop)
conflict_ids = {key: conflict_id for conflict_id, key in server.run_query("SELECT id, row_key FROM mesh_conflicts")}
key = "[1]" if os.environ.get("CASE_CONTROL") else "[2]"
server.run_query(f"CALL mesh_resolve('{conflict_ids[key]}', 'restore')")
rows = [server.run_query(f"SELECT code FROM {table} WHERE code = 10") for table in ("patients", "allergies")]
report_result(rows[0] == rows[1], "the patient and the allergy, or neither", rows)
