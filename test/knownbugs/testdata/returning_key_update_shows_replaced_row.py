#!/usr/bin/env python3
# A row that REPLACE removed is shown again, in place of its replacement, if another node later updated its key and changed it back.
import os

from harness import create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE beds (id INT PRIMARY KEY, patient TEXT)", "INSERT INTO beds VALUES (1, 'Ada')")
a.run_query("REPLACE INTO beds VALUES (1, 'Ben')")
b.run_query("UPDATE beds SET id = 5 WHERE id = 1")
if not os.environ.get("CASE_CONTROL"):
    b.run_query("UPDATE beds SET id = 1 WHERE id = 5")
sync_nodes(a, b)
rows = a.run_query("SELECT * FROM beds")
report_result(all(patient != "Ada" for _, patient in rows), "no row of the replaced patient Ada", rows)
