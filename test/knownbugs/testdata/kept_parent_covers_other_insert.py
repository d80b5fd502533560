#!/usr/bin/env python3
# A visit's conflict is resolved for Eve, who has replaced Cy. A late edit means Dan, whom another node inserted under Cy's key, and no conflict opens.
# The control omits the resolution.
import os

from harness import create_cluster, report_result, sync_nodes

server, laptop, tablet = create_cluster(
    3,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))",
    "INSERT INTO visits VALUES (1, NULL)",
)
tablet.commit_statements("INSERT INTO patients VALUES (3, 'Dan')", "UPDATE visits SET patient = 3")
server.run_query("INSERT INTO patients VALUES (3, 'Cy')")
sync_nodes(server, laptop)
laptop.run_query("UPDATE visits SET patient = 3")
server.run_query("REPLACE INTO patients VALUES (3, 'Eve')")
sync_nodes(server, laptop)
if os.environ.get("CASE_CONTROL") != "1":
    server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'keep')")
sync_nodes(server, tablet)
kinds = server.run_query("SELECT kind FROM mesh_conflicts WHERE table_name = 'visits'")
report_result(kinds == [["foreign_key"]], "a foreign_key conflict of the visit", kinds)
