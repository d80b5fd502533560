"""A branch adds a column, reverts that and adds it again, while an offline node adds it once. After the merge and a sync the table has
two columns, with each side's values in another, and a `schema` conflict.

CASE_CONTROL=1 refreshes the branch after the revert.
"""

import os

from harness import create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1,1),(2,2)", "CALL mesh_branch('w')")
trial = a.commit_statements("USE `main@w`", "ALTER TABLE t ADD x INT")
a.commit_statements(f"CALL mesh_revert('{trial}')", "USE main")
if os.environ.get("CASE_CONTROL"):
    a.run_query("CALL mesh_branch_refresh('w')")
a.commit_statements("USE `main@w`", "ALTER TABLE t ADD x INT", "UPDATE t SET x=7 WHERE id=1", "USE main", "CALL mesh_merge('w')")
b.commit_statements("ALTER TABLE t ADD x INT", "UPDATE t SET x=7 WHERE id=2")
sync_nodes(a, b)
rows, columns = a.run_query("SELECT x FROM t"), [row[0] for row in a.run_query("SHOW COLUMNS FROM t")]
report_result(rows == [["7"], ["7"]], "x=7 in both rows", f"x={rows}, columns={columns}")
