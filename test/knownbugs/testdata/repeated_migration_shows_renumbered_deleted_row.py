#!/usr/bin/env python3
"""A stale node's copy of a row must be hidden if another node changed the row's key and then deleted it.

CASE_CONTROL=1 leaves out the key update.
"""

import os

from harness import create_cluster, report_result, sync_nodes

MIGRATION = ["CREATE TABLE persons LIKE patients", "INSERT INTO persons SELECT * FROM patients", "DROP TABLE patients"]

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'ann'), (2, 'bob')"
)
if os.environ.get("CASE_CONTROL") != "1":
    server.run_query("UPDATE patients SET id = 5 WHERE id = 1")
server.commit_statements("DELETE FROM patients WHERE name = 'ann'", *MIGRATION)
laptop.commit_statements(*MIGRATION)
sync_nodes(server, laptop)
actual = server.run_query("SELECT name FROM persons")
report_result(actual == [["bob"]], [["bob"]], actual)
