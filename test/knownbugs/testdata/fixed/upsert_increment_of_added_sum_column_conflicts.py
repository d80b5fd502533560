"""Two nodes add deliveries to an added `sum` column by upserts that read the present total. One delivery is missing from it, in a conflict (P3).

The statement reads its own column, so it is no backfill, and no version in the conflict is the total. The control has the column from CREATE TABLE.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

COLUMN: str = "quantity INT NOT NULL DEFAULT 0"
a, b = create_cluster(
    2,
    f"CREATE TABLE stock (id INT PRIMARY KEY{', ' + COLUMN if IS_CONTROL else ''})",
    "CREATE TABLE deliveries (id INT PRIMARY KEY, stock_id INT, amount INT)",
    "INSERT INTO stock (id) VALUES (1)",
    "SELECT 1" if IS_CONTROL else f"ALTER TABLE stock ADD COLUMN {COLUMN}",
    "CALL mesh_set_policy('stock', 'quantity', 'sum')",
    "UPDATE stock SET quantity = 0",
)
for delivery_id, node, amount in ((1, a, 5), (2, b, 3)):
    node.commit_statements(
        f"INSERT INTO deliveries VALUES ({delivery_id}, 1, {amount})",
        "INSERT INTO stock (id, quantity) SELECT d.stock_id, COALESCE(s.quantity, 0) + d.amount FROM deliveries d LEFT JOIN stock s ON s.id = d.stock_id"
        f" WHERE d.id = {delivery_id} ON DUPLICATE KEY UPDATE quantity = VALUES(quantity)",
    )
sync_nodes(a, b)
actual: tuple[str, list[list[str]]] = a.get_value("SELECT quantity FROM stock"), list_conflicts(a)
report_result(actual == ("8", []), ("8", []), actual)
