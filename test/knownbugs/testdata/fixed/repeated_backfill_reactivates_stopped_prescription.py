"""The same migration on several disconnected nodes is safe, and different values of one cell are a conflict.

A server stops a prescription. It then adds the column `is_active`, with the default 0, and fills it from `status`. An offline laptop, which still has the old
status, runs the same two statements. The server assigned 0 and the laptop 1. After a sync the stopped prescription is active everywhere, in no conflict, because an
assignment of the default is not recorded. The control adds the column without a default, which gives an `update` conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, status VARCHAR(10))", "INSERT INTO prescriptions VALUES (1, 'active')")
server.run_query("UPDATE prescriptions SET status = 'stopped'")
for node in (server, laptop):
    node.commit_statements(f"ALTER TABLE prescriptions ADD is_active BOOLEAN {'' if IS_CONTROL else 'NOT NULL DEFAULT 0'}", "UPDATE prescriptions SET is_active = (status = 'active')")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT status, is_active FROM prescriptions", [["stopped", "0"]])
