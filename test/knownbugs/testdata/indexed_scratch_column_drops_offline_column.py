#!/usr/bin/env python3
"""A branch adds a column, indexes it with another, and drops it. Its merge drops the equal column of an offline node.

A schema conflict holds that node's value. CASE_CONTROL=1 indexes the scratch column alone.
"""

import os

from harness import create_cluster, report_result, sync_nodes

ADDITION = "ALTER TABLE patients ADD ward INT"

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, age INT)", "INSERT INTO patients VALUES (1, 40)")
laptop.commit_statements(ADDITION, "UPDATE patients SET ward = 3")
indexed_columns = "ward" if os.environ.get("CASE_CONTROL") else "age, ward"
server.commit_statements("CALL mesh_branch('trial')", "USE `main@trial`", ADDITION, f"CREATE INDEX by_ward ON patients ({indexed_columns})")
server.commit_statements("ALTER TABLE patients DROP ward", "USE main", "CALL mesh_merge('trial')")
sync_nodes(server, laptop)
expected, actual = [["1", "40", "3"]], laptop.run_query("SELECT * FROM patients")
report_result(actual == expected, expected, actual)
