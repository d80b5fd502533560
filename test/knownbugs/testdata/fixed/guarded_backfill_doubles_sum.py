"""Two nodes run one resumable backfill of a sum column on equal data. The total is doubled, without a conflict.

The comparison marks the column as computed, so the write is a difference. The control omits total = 0.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
guard: str = "" if IS_CONTROL else " AND total = 0"
for node in (server, laptop):
    node.run_query("ALTER TABLE orders ADD total INT NOT NULL DEFAULT 0 COMMENT 'mesh:merge=sum'")
    node.run_query(f"UPDATE orders SET total = dose WHERE id BETWEEN 1 AND 1000{guard}")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT total FROM orders ORDER BY id", [["1"], ["2"]])
