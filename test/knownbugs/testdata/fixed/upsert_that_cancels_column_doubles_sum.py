"""Two nodes fill an added `sum` column by an upsert whose arithmetic cancels the stored value (C3, B6).

The total must be 5, or a conflict. It is 10, because the write counts as an increment. The control assigns the total.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, sync_nodes
from stock import create_stock_cluster

VALUE = "VALUES(quantity)" if IS_CONTROL else "quantity + (VALUES(quantity) - quantity)"
a, b = create_stock_cluster()
for node in (a, b):
    node.run_query(f"INSERT INTO stock (id, quantity) SELECT stock_id, SUM(amount) FROM deliveries GROUP BY stock_id ON DUPLICATE KEY UPDATE quantity = {VALUE}")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["5"]])
