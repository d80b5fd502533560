#!/usr/bin/env python3
"""A deleted row stays shown, beside a conflict, if another node reverted its key update, deleted it and reverted that too.

CASE_CONTROL=1 reverts only the key update.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann')")
key_update = laptop.commit_statements("UPDATE patients SET id = 2")
sync_nodes(server, laptop)
server.run_query("DELETE FROM patients")
laptop.run_query(f"CALL mesh_revert('{key_update}')")
if not os.environ.get("CASE_CONTROL"):
    deletion = laptop.commit_statements("DELETE FROM patients")
    laptop.run_query(f"CALL mesh_revert('{deletion}')")
sync_nodes(server, laptop)
rows = server.run_query("SELECT name FROM patients")
report_result(rows == [], [], rows)
