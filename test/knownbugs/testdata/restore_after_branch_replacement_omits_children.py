#!/usr/bin/env python3
"""A node deletes a row, and its branch replaces it. After the merge, `restore` shows the old row without its children.

With CASE_CONTROL=1, the branch updates the row.
"""

import json
import os

from harness import create_cluster, report_result

(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)",
    "CREATE TABLE allergies (id INT PRIMARY KEY, patient INT, substance TEXT,"
    " FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "INSERT INTO allergies VALUES (1, 1, 'penicillin')",
    "CALL mesh_branch('work')",
    "DELETE FROM patients",
)
server.commit_statements(
    "UPDATE `main@work`.patients SET name = 'Anna'"
    if os.environ.get("CASE_CONTROL")
    else "REPLACE INTO `main@work`.patients VALUES (1, 'Bob')",
    "CALL mesh_merge('work')",
)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
names = server.run_query("SELECT name FROM patients")
state = json.dumps([server.run_query(f"SELECT * FROM {table}") for table in ("allergies", "mesh_conflicts")])
report_result(names == [["Bob"]] or "penicillin" in state, "Bob, or penicillin in a row or a conflict", f"{names} {state}")
