"""Two nodes add 5 and 3 to an added `sum` column by an upsert that reads the cell in a subquery. The total must be 8, without a conflict (P3).

The control reads the cell through a join.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

QUERY = (
    "SELECT d.stock_id, d.amount + s.quantity FROM deliveries d JOIN stock s ON s.id = d.stock_id"
    if IS_CONTROL
    else "SELECT d.stock_id, d.amount + (SELECT s.quantity FROM stock s WHERE s.id = d.stock_id) FROM deliveries d"
)
a, b = create_cluster(
    2,
    "CREATE TABLE stock (id INT PRIMARY KEY)",
    "CREATE TABLE deliveries (id INT PRIMARY KEY, stock_id INT, amount INT)",
    "INSERT INTO stock VALUES (1)",
    "ALTER TABLE stock ADD COLUMN quantity INT NOT NULL DEFAULT 0",
    "CALL mesh_set_policy('stock', 'quantity', 'sum')",
    "UPDATE stock SET quantity = 0",
)
for node, amount in (a, 5), (b, 3):
    node.run_query(f"INSERT INTO deliveries VALUES ({amount}, 1, {amount})")
    node.run_query(f"INSERT INTO stock (id, quantity) {QUERY} ON DUPLICATE KEY UPDATE stock.quantity = VALUES(quantity)")
sync_nodes(a, b)
actual = a.get_value("SELECT quantity FROM stock"), list_conflicts(a)
report_result(actual == ("8", []), "quantity=8 and no conflict", actual)
