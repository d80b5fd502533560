"""Two transactions on one node record a payment unless its reference exists, and then update the account. Both commit, so it is recorded twice.

The first transaction has inserted
into the range of its NOT EXISTS, but only later writes are checked, so its UPDATE moves the snapshot past the other's payment.
Format 4 fails that UPDATE with error 1213, and MariaDB locks the range. CASE_CONTROL=1 runs the transactions one after the other.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(
    1,
    "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)",
    "CREATE TABLE payments (id INT AUTO_INCREMENT PRIMARY KEY, reference INT, amount INT, KEY (reference))",
    "INSERT INTO accounts VALUES (1, 0)",
)
RECORD = "INSERT INTO payments (reference, amount) SELECT 7, 100 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM payments WHERE reference = 7)"
UPDATE = "UPDATE accounts SET balance = (SELECT SUM(amount) FROM payments) WHERE id = 1"
first, second = node.open_connection(), node.open_connection()
first.run_query("BEGIN")
if not IS_CONTROL:
    first.run_query(RECORD)
try_statements(second, "SET innodb_lock_wait_timeout = 1", "BEGIN", RECORD, UPDATE, "COMMIT")
second.run_query("ROLLBACK")
try_statements(first, *[RECORD] * IS_CONTROL, UPDATE, "COMMIT")
rows = node.run_query("SELECT balance, (SELECT COUNT(*) FROM payments) FROM accounts")
report_result(rows == [["100", "1"]], "[balance, payment_count] [['100', '1']]", rows)
