"""Two nodes fill an added column by a stored function that reads the row. A stale node's value replaces the other's default without a conflict.

A stopped prescription is then active on every node. The control has the function's expression in the UPDATE, which gives an `update` conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, status VARCHAR(10))",
    "INSERT INTO prescriptions VALUES (1, 'active')",
    "CREATE FUNCTION has_active_status(row_id INT) RETURNS INT READS SQL DATA RETURN (SELECT status = 'active' FROM prescriptions WHERE id = row_id)",
)
server.run_query("UPDATE prescriptions SET status = 'stopped'")
expression = "(status = 'active')" if IS_CONTROL else "has_active_status(id)"
for node in (server, laptop):
    node.commit_statements("ALTER TABLE prescriptions ADD is_active BOOLEAN NOT NULL DEFAULT 0", f"UPDATE prescriptions SET is_active = {expression}")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT status, is_active FROM prescriptions", [["stopped", "0"]])
