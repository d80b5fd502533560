"""Two nodes run a migration that reads each row, and fills two added columns by its key. The default that one assigns must compete with the other's stale value.

The control assigns one column in each statement.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, status VARCHAR(10))", "INSERT INTO prescriptions VALUES (1, 'active')")
server.run_query("UPDATE prescriptions SET status = 'stopped'")
for node in (server, laptop):
    node.run_query("ALTER TABLE prescriptions ADD is_active BOOLEAN NOT NULL DEFAULT 0, ADD is_stopped BOOLEAN NOT NULL DEFAULT 0")
    for row_id, status in node.run_query("SELECT id, status FROM prescriptions"):
        assignments = [f"is_active = {status == 'active'}", f"is_stopped = {status == 'stopped'}"]
        for assignment in assignments if IS_CONTROL else [", ".join(assignments)]:
            node.run_query(f"UPDATE prescriptions SET {assignment} WHERE id = {row_id}")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT status, is_active, is_stopped FROM prescriptions", [["stopped", "0", "1"]])
