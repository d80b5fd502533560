"""Two transactions on one node bill one order by INSERT ... SELECT of its lines and DELETE of the order. Both commit, so the ledger has it twice.

The lines go by ON DELETE CASCADE. The later DELETE finds no order, so it scans no line and never checks the outdated read of the lines.
Format 4 fails it with error 1213, and MariaDB locks the copied rows. CASE_CONTROL=1 deletes the lines explicitly first.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(
    1,
    "CREATE TABLE orders (id INT PRIMARY KEY)",
    "CREATE TABLE order_lines (id INT PRIMARY KEY, order_id INT, amount INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
    "CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)",
    "INSERT INTO orders VALUES (1), (2)",
    "INSERT INTO order_lines VALUES (1, 1, 100), (2, 2, 50)",
)
COPY = "INSERT INTO ledger (amount) SELECT amount FROM order_lines WHERE order_id = 1"
DELETIONS = ["DELETE FROM order_lines WHERE order_id = 1"] * IS_CONTROL + ["DELETE FROM orders WHERE id = 1"]
first, second = node.open_connection(), node.open_connection()
first.run_query("BEGIN")
first.run_query(COPY)
try_statements(second, "SET innodb_lock_wait_timeout = 1", "BEGIN", COPY, *DELETIONS, "COMMIT")
second.run_query("ROLLBACK")
try_statements(first, *DELETIONS, "COMMIT")
rows = node.run_query("SELECT amount FROM ledger")
report_result(rows == [["100"]], [["100"]], rows)
