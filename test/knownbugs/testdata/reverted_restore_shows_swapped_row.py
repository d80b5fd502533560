#!/usr/bin/env python3
"""One node exchanges the keys of two rows, and another deletes one. Reverting the `restore` leaves the deleted row shown.

With CASE_CONTROL=1, the row gets an unused key.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')"
)
if os.environ.get("CASE_CONTROL"):
    laptop.run_query("UPDATE patients SET id = 3 WHERE id = 2")
else:
    laptop.commit_statements("BEGIN", "UPDATE patients SET id = id + 10", "UPDATE patients SET id = 13 - id", "COMMIT")
server.run_query("DELETE FROM patients WHERE id = 2")
sync_nodes(server, laptop)
expected = server.run_query("SELECT * FROM patients")
conflict_ids = {key: conflict_id for conflict_id, key in server.run_query("SELECT id, row_key FROM mesh_conflicts")}
restore = server.commit_statements(f"CALL mesh_resolve('{conflict_ids['[2]']}', 'restore')")
server.run_query(f"CALL mesh_revert('{restore}')")
rows = server.run_query("SELECT * FROM patients")
report_result(rows == expected, expected, rows)
