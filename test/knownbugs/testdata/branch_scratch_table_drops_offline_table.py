#!/usr/bin/env python3
"""A branch creates and drops a scratch table. Its merge drops the equal table of a node that was offline, whose rows become conflicts.

CASE_CONTROL=1 gives the scratch table another name.
"""

import os

from harness import SqlError, create_cluster, report_result, sync_nodes

DEFINITION = "(id INT PRIMARY KEY, note TEXT)"

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements(f"CREATE TABLE notes {DEFINITION}", "INSERT INTO notes VALUES (1, 'allergy')")
name = "scratch" if os.environ.get("CASE_CONTROL") else "notes"
server.commit_statements("CALL mesh_branch('trial')", "USE `main@trial`", f"CREATE TABLE {name} {DEFINITION}", f"DROP TABLE {name}")
server.commit_statements("INSERT INTO patients VALUES (1)", "USE main", "CALL mesh_merge('trial')")
sync_nodes(server, laptop)
try:
    actual = laptop.run_query("SELECT note FROM notes")
except SqlError as error:
    actual = error.args
report_result(actual == [["allergy"]], [["allergy"]], actual)
