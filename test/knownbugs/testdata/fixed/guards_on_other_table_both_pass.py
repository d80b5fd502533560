"""Two open transactions each find no marker in another table, pay, and insert a marker with a generated key. InnoDB's shared locks fail one."""

from harness import create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(1, "CREATE TABLE ledger (item INT)", "CREATE TABLE paid (item INT, KEY (item))")
connections = [node.open_connection(), node.open_connection()]
for connection in connections:
    try_statements(connection, "SET innodb_lock_wait_timeout = 1", "BEGIN", "INSERT INTO ledger SELECT 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM paid WHERE item = 1)")
for connection in connections:
    try_statements(connection, "INSERT INTO paid VALUES (1)", "COMMIT")
    connection.run_query("ROLLBACK")
payment_count = node.get_value("SELECT COUNT(*) FROM ledger")
report_result(payment_count == "1", "payment_count=1", payment_count)
