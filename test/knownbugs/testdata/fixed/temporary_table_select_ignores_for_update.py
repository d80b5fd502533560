"""FOR UPDATE locks what its statement reads (docs/reference/sql-transactions.md), so no update is lost.

A READ COMMITTED transaction copies a stock level with CREATE TEMPORARY TABLE ... AS SELECT ... FOR UPDATE, which takes no row lock.
Another session has added 10 and not yet committed. The copy does not wait for it, and holds the old level. That session gets its OK, and the transaction
then writes the copied level minus 1, so the 10 are lost. MariaDB waits, and stores 109. The control copies with INSERT ... SELECT ... FOR UPDATE.
"""

import threading

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO stock VALUES (1, 100)")
other = a.open_connection()
other.run_query("BEGIN")
other.run_query("UPDATE stock SET quantity = quantity + 10 WHERE id = 1")
timer = threading.Timer(1.5, other.run_query, ["COMMIT"])
timer.start()
QUERY = "SELECT id, quantity FROM stock WHERE id = 1 FOR UPDATE"
a.commit_statements("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN")
try:
    for statement in ["CREATE TEMPORARY TABLE copied (id INT, quantity INT)", f"INSERT INTO copied {QUERY}"] if IS_CONTROL else [f"CREATE TEMPORARY TABLE copied AS {QUERY}"]:
        a.run_query(statement)
    timer.join()
    a.commit_statements("UPDATE stock JOIN copied USING (id) SET stock.quantity = copied.quantity - 1", "COMMIT")
    expected = "109"
except SqlError as error:
    if error.args[0] not in (1213, 1235):
        raise
    timer.join()
    a.run_query("ROLLBACK")
    expected = "110"
quantity = a.get_value("SELECT quantity FROM stock")
report_result(quantity == expected, f"quantity={expected}", f"quantity={quantity}")
