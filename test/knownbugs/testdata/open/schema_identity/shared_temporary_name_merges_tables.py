"""Two nodes copy different tables through equal tables of one temporary name. One table gets the rows of both, and the other is missing.

With CASE_CONTROL=1, the temporary names differ.
"""

import os

from harness import create_cluster, report_result, sync_nodes

nodes = create_cluster(2)
for row_id, (node, table) in enumerate(zip(nodes, ("heights", "weights"))):
    temporary_name = f"tmp_{table}" if os.environ.get("CASE_CONTROL") else "tmp"
    node.commit_statements(
        f"CREATE TABLE {temporary_name} (id INT PRIMARY KEY, amount INT)",
        f"INSERT INTO {temporary_name} VALUES ({row_id}, 70)",
        f"RENAME TABLE {temporary_name} TO {table}",
    )
sync_nodes(*nodes)
row_counts = {table: nodes[0].get_value(f"SELECT COUNT(*) FROM {table}") for (table,) in nodes[0].run_query("SHOW TABLES")}
expected = {"heights": "1", "weights": "1"}
report_result(row_counts == expected, f"row_counts={expected}", row_counts)
