"""A write's guard misses a payment that was committed before the write started, so one item is paid twice, also under GET_LOCK.

The first transaction has copied the count of item 2's markers into an audit row. Others then mark item 2, and pay item 1.
Its payment of item 1 reads the old snapshot, because repeatsChangedRead compares only tables, not ranges. Its later insert into that table is not checked.
CASE_CONTROL=1 omits the marker of item 2.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(
    1,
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
if not IS_CONTROL:
    second.run_query("INSERT INTO paid (item) VALUES (2)")
try_statements(first, *PAYMENT)
rows = node.run_query("SELECT item, amount FROM ledger")
report_result(rows == [["1", "100"]], "ledger [['1', '100']]", rows)
