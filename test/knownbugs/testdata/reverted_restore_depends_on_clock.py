#!/usr/bin/env python3
"""The revert of a `restore` hides the row if an edit that the restore had not seen is older than it, and keeps the row if that is newer.

With CASE_CONTROL=1, the unseen edit is of another column than the surviving one.
"""

import os

from harness import create_cluster, report_result, sync_nodes

unseen_edit = f"UPDATE patients SET {'height' if os.environ.get('CASE_CONTROL') else 'weight'} = 7 WHERE id = "
server, laptop, late_laptop = create_cluster(
    3, "CREATE TABLE patients (id INT PRIMARY KEY, weight INT, height INT)", "INSERT INTO patients VALUES (1, 0, 0), (2, 0, 0)"
)
late_laptop.run_query(unseen_edit + "1")
laptop.run_query("UPDATE patients SET weight = 5")
server.run_query("DELETE FROM patients")
sync_nodes(server, laptop)
restore_ids = [
    server.commit_statements(f"CALL mesh_resolve('{row[0]}', 'restore')") for row in server.run_query("SELECT * FROM mesh_conflicts")
]
late_laptop.run_query(unseen_edit + "2")
sync_nodes(server, laptop, late_laptop)
for restore_id in restore_ids:
    server.run_query(f"CALL mesh_revert('{restore_id}')")
rows = server.run_query("SELECT id FROM patients")
report_result(len(rows) != 1, "both rows or neither", rows)
