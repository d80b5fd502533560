#!/usr/bin/env python3
"""One node changes a row's key and then deletes the row. An offline node gives it another key. The deleted row is shown again.

CASE_CONTROL=1 deletes the row without the first key update.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann'), (11, 'Bob')"
)
if not os.environ.get("CASE_CONTROL"):
    server.run_query("UPDATE patients SET id = 2 WHERE id = 1")
    # Bob returns to his key, so his deletion names the key that the laptop updates.
    server.commit_statements("UPDATE patients SET id = 12 WHERE id = 11", "UPDATE patients SET id = 11 WHERE id = 12")
server.run_query("DELETE FROM patients")
laptop.run_query("UPDATE patients SET id = id + 100")
sync_nodes(server, laptop)
rows = server.run_query("SELECT * FROM patients ORDER BY id")
conflicts = server.run_query("SELECT kind, row_key FROM mesh_conflicts ORDER BY row_key")
report_result(rows == [], "no row, since both were deleted", f"rows={rows}, conflicts={conflicts}")
