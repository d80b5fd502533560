#!/usr/bin/env python3
# Dan and Eve are inserted under one key, and Dan is separated. The revert of an earlier edit of Dan is refused.
# The control separates Eve instead.
import json
import os

from harness import SqlError, create_cluster, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), blood_group VARCHAR(5))")
edit_id = laptop.commit_statements("INSERT INTO patients VALUES (4, 'Dan', 'A')", "UPDATE patients SET blood_group = 'wrong'")
server.run_query("INSERT INTO patients VALUES (4, 'Eve', 'B')")
sync_nodes(server, laptop)
((conflict_id, detail),) = server.run_query("SELECT id, detail FROM mesh_conflicts WHERE column_name = 'name'")
version_ids = {version["value"]: version["id"] for version in json.loads(detail)["versions"]}
server.run_query(f"CALL mesh_resolve('{conflict_id}', 'separate', '{version_ids['Eve' if is_control else 'Dan']}', '[9]')")
try:
    server.run_query(f"CALL mesh_revert('{edit_id}')")
except SqlError as error:
    print(error)
rows, conflicts = server.run_query("SELECT * FROM patients"), server.run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(["Dan", "A"] in [row[1:] for row in rows], "blood_group 'A' for Dan", f"{rows}, conflicts={conflicts}")
