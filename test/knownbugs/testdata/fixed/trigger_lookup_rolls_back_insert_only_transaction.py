"""A transaction of two INSERTs, with no query, fails with error 1213 if another writer changes a column that its trigger has looked up.

As in InnoDB, a session of the node must wait for the transaction. Sync does not wait, and must not fail it either.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import get_error_code, try_statement

node, peer = create_cluster(
    2,
    "CREATE TABLE drugs (id INT PRIMARY KEY, stock INT)",
    "INSERT INTO drugs VALUES (1, 100)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, is_in_stock BOOLEAN)",
    "CREATE TRIGGER check_stock BEFORE INSERT ON prescriptions FOR EACH ROW SET NEW.is_in_stock = (SELECT stock > 0 FROM drugs WHERE id = NEW.drug_id)",
)
client = node.open_connection()
client.run_query("BEGIN")
client.run_query("INSERT INTO prescriptions (id, drug_id) VALUES (1, 1)")
UPDATE = "UPDATE drugs SET stock = stock - 1 WHERE id = 1"
node.run_query("SET innodb_lock_wait_timeout = 0")
error_code = get_error_code(node, UPDATE)
if not IS_CONTROL:
    peer.run_query(UPDATE)
    sync_nodes(node, peer)
results = [error_code, try_statement(client, "INSERT INTO prescriptions (id, drug_id) VALUES (2, 1)"), get_error_code(client, "COMMIT"), get_error_code(node, UPDATE)]
report_result(results == [1205, 1, None, None], [1205, 1, None, None], results)
