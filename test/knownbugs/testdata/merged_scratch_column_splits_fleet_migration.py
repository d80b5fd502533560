#!/usr/bin/env python3
# A branch tries a migration (ADD x), reverts it, and is merged. Then its node and an offline node both run that ADD x. After the sync the table has
# two columns for x, with each node's values in another, and a schema conflict. In the control the branch tries a column with another name.
import os

from harness import create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1,1),(2,2)", "CALL mesh_branch('w')")
trial = a.commit_statements("USE `main@w`", f"ALTER TABLE t ADD {'y' if os.environ.get('CASE_CONTROL') else 'x'} INT")
a.commit_statements(f"CALL mesh_revert('{trial}')", "USE main", "CALL mesh_merge('w')")
for key, node in (1, a), (2, b):
    node.commit_statements("ALTER TABLE t ADD x INT", f"UPDATE t SET x=7 WHERE id={key}")
sync_nodes(a, b)
rows, columns = a.run_query("SELECT x FROM t"), [row[0] for row in a.run_query("SHOW COLUMNS FROM t")]
report_result(
    rows == [["7"], ["7"]], "x=7 in both rows", f"x={rows}, columns={columns}, conflicts={a.run_query('SELECT kind FROM mesh_conflicts')}"
)
