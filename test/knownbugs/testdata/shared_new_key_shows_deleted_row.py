#!/usr/bin/env python3
"""One node deletes a row, a second gives it a new key, and the first inserts another row with that key. The deleted row's values are shown.

With CASE_CONTROL=1, the other row gets a third key.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann')")
server.commit_statements("DELETE FROM patients", f"INSERT INTO patients VALUES ({3 if os.environ.get('CASE_CONTROL') else 2}, 'Bob')")
laptop.run_query("UPDATE patients SET id = 2")
sync_nodes(server, laptop)
names = server.run_query("SELECT name FROM patients")
report_result(names == [["Bob"]], [["Bob"]], names)
