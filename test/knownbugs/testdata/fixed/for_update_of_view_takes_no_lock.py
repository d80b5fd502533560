"""FOR UPDATE locks what its statement reads, "in all tables or those after OF" (docs/reference/sql-transactions.md), so no update is lost.

Two READ COMMITTED transactions each read a stock level from a view with FOR UPDATE OF that view, and write it back minus 1. No table has the view's
name, so nothing is locked. Both read 10, and both commit 9. A refusal is also accepted. The control omits OF.
"""

import concurrent.futures
import time

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE stock (id INT PRIMARY KEY, clinic VARCHAR(10), quantity INT)",
    "INSERT INTO stock VALUES (1, 'north', 10)",
    "CREATE VIEW north_stock AS SELECT id, quantity FROM stock WHERE clinic = 'north'",
)


def dispense_unit(delay_seconds: float) -> None:
    """Return the number of committed decrements."""
    connection = a.open_connection()
    try:
        connection.run_query("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
        connection.run_query("BEGIN")
        quantity = int(connection.run_query("SELECT quantity FROM north_stock WHERE id = 1 FOR UPDATE" + ("" if IS_CONTROL else " OF north_stock"))[0][0])
        time.sleep(delay_seconds)
        connection.run_query(f"UPDATE north_stock SET quantity = {quantity - 1} WHERE id = 1")
        connection.run_query("COMMIT")
        return 1
    except SqlError as error:
        if error.args[0] not in (1213, 1235):
            raise
        return 0


with concurrent.futures.ThreadPoolExecutor() as executor:
    first = executor.submit(dispense_unit, 2)
    time.sleep(0.7)
    expected = 10 - dispense_unit(0) - first.result()
quantity = int(a.get_value("SELECT quantity FROM stock"))
report_result(quantity == expected, f"quantity={expected}", f"quantity={quantity}")
