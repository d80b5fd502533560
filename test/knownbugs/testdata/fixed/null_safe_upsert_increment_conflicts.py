"""P3: under sum, each update counts once as a difference.

Two nodes add 5 to an added column by an upsert with COALESCE(n + VALUES(n), VALUES(n)). The merge shows 105 in a conflict.
CASE_CONTROL=1 uses the equivalent COALESCE(n, 0) + VALUES(n).
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import count_conflicts

a, b = create_cluster(
    2,
    "CREATE TABLE deliveries (id INT PRIMARY KEY, quantity INT)",
    "INSERT INTO deliveries VALUES (1, 5)",
    "CREATE TABLE stock (id INT PRIMARY KEY, name TEXT)",
    "INSERT INTO stock VALUES (1, 'gauze')",
    "ALTER TABLE stock ADD n INT DEFAULT 100",
    "CALL mesh_set_policy('stock', 'n', 'sum')",
    "UPDATE stock SET n = 100",
)
increment = "COALESCE(n, 0) + VALUES(n)" if IS_CONTROL else "COALESCE(n + VALUES(n), VALUES(n))"
for node in (a, b):
    node.run_query(f"INSERT INTO stock (id, n) SELECT id, quantity FROM deliveries ON DUPLICATE KEY UPDATE n = {increment}")
sync_nodes(a, b)
actual = (a.get_value("SELECT n FROM stock"), count_conflicts(a))
report_result(actual == ("110", 0), "n=110, conflict_count=0", actual)
