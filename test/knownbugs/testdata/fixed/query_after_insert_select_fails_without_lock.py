"""A plain query fails with error 1213 after INSERT ... SELECT, if another writer has changed the source. The transaction never waited for or requested a lock.

As in InnoDB, a session of the node must wait for the transaction, so the change comes by sync. The control starts with a plain query.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes
from queries import get_error_code, try_statement

node, peer = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY)", "INSERT INTO visits VALUES (1)", "CREATE TABLE archive (id INT PRIMARY KEY)")
client = node.open_connection()
client.run_query("BEGIN")
if IS_CONTROL:
    client.run_query("SELECT COUNT(*) FROM archive")
client.run_query("INSERT INTO archive SELECT id FROM visits")
node.run_query("SET innodb_lock_wait_timeout = 0")
error_code = get_error_code(node, "INSERT INTO visits VALUES (2)")
peer.run_query("INSERT INTO visits VALUES (2)")
sync_nodes(node, peer)
result = try_statement(client, "SELECT COUNT(*) FROM visits")
report_result(error_code == 1205 and not isinstance(result, SqlError), "1205 and a count", [error_code, result])
