#!/usr/bin/env python3
# Two nodes run CREATE, INSERT ... SELECT, DELETE and DROP, one after the other. The stale copy of a row that one node had deleted
# before its migration is shown. With CASE_CONTROL=1, the migration has no DELETE.
import os

from harness import create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY, name TEXT)", "INSERT INTO t VALUES (1, 'ann'), (2, 'bob')")
a.run_query("DELETE FROM t WHERE id = 1")
deletions = [] if os.environ.get("CASE_CONTROL") == "1" else ["DELETE FROM t"]
for node in (a, b):
    node.commit_statements("SELECT SLEEP(0.05)", "CREATE TABLE n LIKE t", "INSERT INTO n SELECT * FROM t", *deletions, "DROP TABLE t")
sync_nodes(a, b)
rows = a.run_query("SELECT id FROM n")
report_result(rows == [["2"]], "only id 2 in n", f"{rows}, conflicts {a.run_query('SELECT kind, table_name FROM mesh_conflicts')}")
