#!/usr/bin/env python3
"""A deletion hides another row too, if a concurrent shift of all keys gives that row the deleted key. `keep` then discards it.

CASE_CONTROL=1 shifts the keys so far that no row gets the key of another.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')"
)
server.run_query("DELETE FROM patients WHERE name = 'Bob'")
laptop.run_query(f"UPDATE patients SET id = id + {10 if os.environ.get('CASE_CONTROL') else 1} ORDER BY id DESC")
sync_nodes(server, laptop)
rows = server.run_query("SELECT name FROM patients")
report_result(rows == [["Ann"]], [["Ann"]], rows)
