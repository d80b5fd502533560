"""Two nodes fill an added column from a column of a composite UNIQUE index. A stale node's value replaces the other's default without a conflict.

A stopped prescription is then active on every node. The control's index is not unique, which gives an `update` conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2,
    f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, status VARCHAR(10), {'' if IS_CONTROL else 'UNIQUE'} KEY (patient_id, status))",
    "INSERT INTO prescriptions VALUES (1, 7, 'active')",
)
server.run_query("UPDATE prescriptions SET status = 'stopped'")
for node in (server, laptop):
    node.commit_statements("ALTER TABLE prescriptions ADD is_active BOOLEAN NOT NULL DEFAULT 0", "UPDATE prescriptions SET is_active = (status = 'active')")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT status, is_active FROM prescriptions", [["stopped", "0"]])
