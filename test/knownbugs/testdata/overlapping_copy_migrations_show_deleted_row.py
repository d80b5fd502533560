#!/usr/bin/env python3
# Two nodes run one copy migration. The stale copy of a deleted row is shown if the other node's CREATE TABLE falls between the stale
# node's copy and its DROP TABLE. The control runs the migrations one after the other.
import os

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
a, b = create_cluster(
    2, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))", "INSERT INTO t VALUES (1, 'ann', '1'), (2, 'bob', '2')"
)
a.run_query("DELETE FROM t WHERE id = 1")
COPY_STATEMENTS = ("CREATE TABLE n LIKE t", "INSERT INTO n SELECT * FROM t")
b.commit_statements(*COPY_STATEMENTS)
if IS_CONTROL:
    b.run_query("DROP TABLE t")
a.commit_statements("SELECT SLEEP(0.05)", *COPY_STATEMENTS, "DROP TABLE t")
if not IS_CONTROL:
    b.commit_statements("SELECT SLEEP(0.05)", "DROP TABLE t")
sync_nodes(a, b)
rows = a.run_query("SELECT id FROM n")
report_result(rows == [["2"]], "only id 2 in n", f"{rows}, conflicts {a.run_query('SELECT kind, table_name FROM mesh_conflicts')}")
