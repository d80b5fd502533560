"""A write's guard misses a payment that was committed before the write started, so one item is paid twice, also under GET_LOCK.

The first transaction has copied the count of item 2's markers into an audit row. Others then mark item 2, and pay item 1.
Its payment of item 1 must not read the old snapshot. The marker comes by sync, since a session of the node waits for the lock, as in InnoDB.
CASE_CONTROL=1 omits the marker of item 2.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import get_error_code, try_statements

node, peer = create_cluster(
    2,
    "CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, item INT, amount INT)",
    "CREATE TABLE paid (id INT AUTO_INCREMENT PRIMARY KEY, item INT, KEY (item))",
    "CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, marker_count INT)",
)
PAYMENT = [
    "SELECT GET_LOCK('item 1', 5)",
    "INSERT INTO ledger (item, amount) SELECT 1, 100 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM paid WHERE item = 1)",
    "INSERT INTO paid (item) VALUES (1)",
    "COMMIT",
    "SELECT RELEASE_LOCK('item 1')",
]
first, second = node.open_connection(), node.open_connection()
first.run_query("BEGIN")
first.run_query("INSERT INTO audit (marker_count) SELECT COUNT(*) FROM paid WHERE item = 2")
for statement in ["BEGIN", *PAYMENT]:
    second.run_query(statement)
second.run_query("SET innodb_lock_wait_timeout = 0")
error_code = get_error_code(second, "INSERT INTO paid (item) VALUES (2)")
if not IS_CONTROL:
    peer.run_query("INSERT INTO paid (item) VALUES (2)")
    sync_nodes(node, peer)
try_statements(first, *PAYMENT)
rows = node.run_query("SELECT item, amount FROM ledger")
report_result(error_code == 1205 and rows == [["1", "100"]], "1205, and ledger [['1', '100']]", [error_code, rows])
