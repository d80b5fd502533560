"""Two nodes fill a sum column with one selecting upsert, on equal data. The total is doubled, without a conflict.

CASE_SHAPE selects the statement. The control assigns a bare VALUES(total), and selects from the table.
"""

import os

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

STATEMENTS: dict[str, str] = {
    "control": "SELECT id, dose FROM orders source ON DUPLICATE KEY UPDATE total = VALUES(total)",
    "coalesce": "SELECT id, dose FROM orders source ON DUPLICATE KEY UPDATE total = COALESCE(VALUES(total), 0)",
    "view": "SELECT id, dose FROM all_orders ON DUPLICATE KEY UPDATE total = VALUES(total)",
    "guard": "SELECT id, dose FROM orders source WHERE source.total = 0 ON DUPLICATE KEY UPDATE total = VALUES(total)",
    "own_row": "SELECT id, 0 FROM (SELECT id FROM orders) source ON DUPLICATE KEY UPDATE total = dose",
}
server, laptop = create_cluster(
    2,
    "CREATE TABLE orders (id INT PRIMARY KEY, dose INT)",
    "INSERT INTO orders VALUES (1, 5)",
    "ALTER TABLE orders ADD total INT NOT NULL DEFAULT 0 COMMENT 'mesh:merge=sum'",
    "CREATE VIEW all_orders AS SELECT * FROM orders",
)
for node in (server, laptop):
    node.run_query("INSERT INTO orders (id, total) " + STATEMENTS["control" if IS_CONTROL else os.environ.get("CASE_SHAPE", "coalesce")])
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT total FROM orders", [["5"]])
