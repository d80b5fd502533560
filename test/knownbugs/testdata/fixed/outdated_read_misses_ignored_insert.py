"""Two transactions on one node pay each invoice that is not in `paid`, and then record it there by INSERT IGNORE. Both commit, so it is paid twice.

Format 4 fails the later transaction with error 1213, and MariaDB locks the range. CASE_CONTROL=1 runs the transactions one after the other.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(
    1,
    "CREATE TABLE invoices (id INT PRIMARY KEY, amount INT)",
    "CREATE TABLE paid (id INT PRIMARY KEY)",
    "CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)",
    "INSERT INTO invoices VALUES (1, 100)",
)
UNPAID = "FROM invoices WHERE NOT EXISTS (SELECT 1 FROM paid WHERE paid.id = invoices.id)"
PAY = f"INSERT INTO ledger (amount) SELECT amount {UNPAID}"
RECORD = "INSERT IGNORE INTO paid VALUES (1)"
first, second = node.open_connection(), node.open_connection()
first.run_query("BEGIN")
if not IS_CONTROL:
    first.run_query(PAY)
try_statements(second, "SET innodb_lock_wait_timeout = 1", "BEGIN", PAY, RECORD, "COMMIT")
second.run_query("ROLLBACK")
try_statements(first, *[PAY] * IS_CONTROL, RECORD, "COMMIT")
rows = node.run_query("SELECT amount FROM ledger")
report_result(rows == [["100"]], [["100"]], rows)
