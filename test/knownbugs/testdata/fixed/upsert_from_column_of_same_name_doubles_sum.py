"""Two nodes fill an added `sum` column by one upsert from a staging table whose column has the same name. The total must be 5, not 10.

In the control the staging column has another name.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

SOURCE_COLUMN = "n" if IS_CONTROL else "quantity"
a, b = create_cluster(
    2,
    "CREATE TABLE stock (id INT PRIMARY KEY)",
    f"CREATE TABLE counts (id INT PRIMARY KEY, {SOURCE_COLUMN} INT)",
    "INSERT INTO stock VALUES (1)",
    "INSERT INTO counts VALUES (1, 5)",
    "ALTER TABLE stock ADD COLUMN quantity INT NOT NULL DEFAULT 0",
    "CALL mesh_set_policy('stock', 'quantity', 'sum')",
)
for node in (a, b):
    node.run_query(f"INSERT INTO stock (id, quantity) SELECT id, {SOURCE_COLUMN} FROM counts ON DUPLICATE KEY UPDATE stock.quantity = counts.{SOURCE_COLUMN}")
sync_nodes(a, b)
actual = a.get_value("SELECT quantity FROM stock"), list_conflicts(a)
report_result(actual[0] == "5", "quantity=5", actual)
