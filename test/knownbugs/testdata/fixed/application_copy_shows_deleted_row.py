"""A stale node's application copies a table by plain inserts and drops it. A row that another node deleted is shown, beside a conflict.

With CASE_CONTROL=1, the node copies by INSERT ... SELECT.
"""

import os

from harness import create_cluster, report_result, sync_nodes

clinic, laptop = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1), (2, 2)")
clinic.run_query("DELETE FROM t WHERE id = 1")
for node in clinic, laptop:
    values = ", ".join(f"({key}, {value})" for key, value in node.run_query("SELECT * FROM t"))
    source = "SELECT * FROM t" if os.environ.get("CASE_CONTROL") else f"VALUES {values}"
    node.commit_statements("CREATE TABLE n LIKE t", f"INSERT INTO n {source}", "DROP TABLE t")
sync_nodes(clinic, laptop)
rows = clinic.run_query("SELECT id FROM n")
report_result(rows == [["2"]], [["2"]], rows)
