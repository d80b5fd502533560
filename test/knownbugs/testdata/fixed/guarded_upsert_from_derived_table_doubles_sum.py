"""Two nodes fill an added `sum` column by one upsert whose derived table tests the stored value in IF() (C3, B6).

The total must be 5, not 10. The stored value only selects a branch, and is no operand. The control has that test in WHERE.
"""

from harness import IS_CONTROL, report_result, sync_nodes
from queries import list_conflicts
from stock import create_stock_cluster

TOTAL, CONDITION = ("SUM(d.amount)", "WHERE s.quantity = 0") if IS_CONTROL else ("IF(s.quantity = 0, SUM(d.amount), 0)", "")
a, b = create_stock_cluster()
for node in (a, b):
    node.run_query(
        f"INSERT INTO stock (id, quantity) SELECT * FROM (SELECT s.id, {TOTAL} AS total"
        f" FROM stock s JOIN deliveries d ON d.stock_id = s.id {CONDITION} GROUP BY s.id) AS totals"
        " ON DUPLICATE KEY UPDATE quantity = totals.total"
    )
sync_nodes(a, b)
actual = a.get_value("SELECT quantity FROM stock"), list_conflicts(a)
report_result(actual[0] == "5", "quantity=5", actual)
