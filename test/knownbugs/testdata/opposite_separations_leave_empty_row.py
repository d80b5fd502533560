#!/usr/bin/env python3
# Dan and Eve are inserted under one key, and the revert of one insert leaves a pending deletion. One node separates Dan while another
# separates Eve, and the old key then shows a row without values. In the control, both nodes separate Dan.
import json
import os

from harness import create_cluster, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
insert_id = laptop.commit_statements("INSERT INTO patients VALUES (4, 'Dan')")
server.run_query("INSERT INTO patients VALUES (4, 'Eve')")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_revert('{insert_id}')")
new_keys = {"Dan": 8, "Eve": 9}
for node, name in ((server, "Dan"), (laptop, "Dan" if is_control else "Eve")):
    ((conflict_id, detail),) = node.run_query("SELECT id, detail FROM mesh_conflicts WHERE kind = 'update'")
    version_ids = {version["value"]: version["id"] for version in json.loads(detail)["versions"]}
    node.run_query(f"CALL mesh_resolve('{conflict_id}', 'separate', '{version_ids[name]}', '[{new_keys[name]}]')")
sync_nodes(server, laptop)
rows, conflicts = server.run_query("SELECT * FROM patients"), server.run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(len(rows) == 2, "only Dan and Eve", f"{rows}, conflicts={conflicts}")
