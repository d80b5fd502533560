#!/usr/bin/env python3
"""A deleted row stays shown, beside its conflict, if another node changed its key more than four times. CASE_CONTROL=1 changes it twice."""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann')")
server.run_query("DELETE FROM patients")
for _ in range(2 if os.environ.get("CASE_CONTROL") else 6):
    laptop.run_query("UPDATE patients SET id = id + 1")
sync_nodes(server, laptop)
rows = server.run_query("SELECT * FROM patients")
report_result(rows == [], [], rows)
