"""Two nodes fill an added `sum` column by one upsert from a derived table that joins the target and names its total like the column.

The total must be 5, not 10 (conflicts, "Filling an added column"). In the control the derived column has another name.
"""

from harness import IS_CONTROL, report_result, sync_nodes
from queries import list_conflicts
from stock import create_stock_cluster

ALIAS = "total" if IS_CONTROL else "quantity"
a, b = create_stock_cluster()
for node in (a, b):
    node.run_query(
        "INSERT INTO stock (id, quantity) SELECT * FROM"
        f" (SELECT s.id, SUM(d.amount) AS {ALIAS} FROM stock s JOIN deliveries d ON d.stock_id = s.id GROUP BY s.id) AS totals"
        f" ON DUPLICATE KEY UPDATE quantity = totals.{ALIAS}"
    )
sync_nodes(a, b)
actual = a.get_value("SELECT quantity FROM stock"), list_conflicts(a)
report_result(actual[0] == "5", "quantity=5", actual)
