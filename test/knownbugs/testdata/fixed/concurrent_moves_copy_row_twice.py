"""Two transactions on one node move the same row by INSERT ... SELECT and DELETE. Both commit, so the payment is in the ledger twice.

The second transaction deletes the row after the first has copied it. The DELETE of the first then finds no row, and so never checks its outdated read.
Format 4 fails that DELETE with error 1213, and MySQL locks the copied row. The control copies with FOR UPDATE SKIP LOCKED.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(
    1, "CREATE TABLE pending (id INT PRIMARY KEY, amount INT)", "CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)", "INSERT INTO pending VALUES (1, 100), (2, 50)"
)
COPY = "INSERT INTO ledger (amount) SELECT amount FROM pending WHERE id = 1" + (" FOR UPDATE SKIP LOCKED" if IS_CONTROL else "")
DELETE = "DELETE FROM pending WHERE id = 1"
first, second = node.open_connection(), node.open_connection()
first.run_query("BEGIN")
first.run_query(COPY)
try_statements(second, "SET innodb_lock_wait_timeout = 1", "BEGIN", COPY, DELETE, "COMMIT")
second.run_query("ROLLBACK")
try_statements(first, DELETE, "COMMIT")
rows = node.run_query("SELECT amount FROM ledger")
report_result(rows == [["100"]], [["100"]], rows)
