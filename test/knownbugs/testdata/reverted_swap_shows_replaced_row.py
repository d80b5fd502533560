#!/usr/bin/env python3
"""One node exchanges the keys of two rows and reverts that, while another replaces one. The replaced row is shown without its children.

With CASE_CONTROL=1, the first node does nothing.
"""

import json
import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)",
    "CREATE TABLE allergies (id INT PRIMARY KEY, patient INT, substance TEXT,"
    " FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
)
if not os.environ.get("CASE_CONTROL"):
    swap = laptop.commit_statements("BEGIN", "UPDATE patients SET id = id + 10", "UPDATE patients SET id = 13 - id", "COMMIT")
    laptop.run_query(f"CALL mesh_revert('{swap}')")
server.commit_statements("INSERT INTO allergies VALUES (1, 2, 'penicillin')", "REPLACE INTO patients VALUES (2, 'Cy')")
sync_nodes(server, laptop)
rows = server.run_query("SELECT * FROM patients")
state = json.dumps([server.run_query(f"SELECT * FROM {table}") for table in ("allergies", "mesh_conflicts")])
report_result(["2", "Bob"] not in rows or "penicillin" in state, "no Bob, or penicillin in a row or a conflict", rows)
