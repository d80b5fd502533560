"""`restore` opens an update conflict with an earlier update that the surviving edit had replaced, if gc pruned that edit first.

CASE_CONTROL=1 leaves out the collection.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, other_server, laptop = create_cluster(
    3,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT)",
    "INSERT INTO patients VALUES (1, 'first')",
    "UPDATE patients SET phone = 'old'",
)
laptop.run_query("DELETE FROM patients")
server.run_query("UPDATE patients SET phone = 'new'")
sync_nodes(server, other_server)
if not os.environ.get("CASE_CONTROL"):
    server.get_json("gc", "--older-than", "0s")
sync_nodes(laptop, server)
laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
conflicts = laptop.run_query("SELECT kind FROM mesh_conflicts")
report_result(conflicts == [], [], conflicts)
