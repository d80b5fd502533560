#!/usr/bin/env python3
"""A late `restore` is refused after an unrelated REPLACE in a child table, which the laptop missed and gc pruned.

CASE_CONTROL=1 uses UPDATE instead of REPLACE.
"""

import os

from harness import SqlError, create_cluster, report_result, sync_nodes

server, other_server, laptop = create_cluster(
    3,
    "CREATE TABLE p (id INT PRIMARY KEY, v INT)",
    "INSERT INTO p VALUES (1,1),(2,2)",
    "CREATE TABLE c (id INT PRIMARY KEY, p INT, v INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
    "INSERT INTO c VALUES (7,1,1),(8,2,1)",
)
laptop.run_query("UPDATE p SET v=5 WHERE id=1")
other_server.run_query("UPDATE c SET v=2 WHERE id=8" if os.environ.get("CASE_CONTROL") else "REPLACE INTO c VALUES (8,2,2)")
server.run_query("DELETE FROM p WHERE id=1")
sync_nodes(server, other_server)
server.get_json("gc", "--older-than", "0s")
sync_nodes(laptop, server)
try:
    laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
except SqlError as error:
    report_result(False, "parent 1 and child 7 restored", error)
rows = laptop.run_query("SELECT id FROM c")
report_result(rows == [["7"], ["8"]], "parent 1 and child 7 restored", rows)
