"""A loop fills two added columns by key, on another connection than ADD COLUMN. Where it assigns the default, a stale node's value wins without a conflict.

The control runs the loop on the connection that added the columns.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

stale, current = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, status VARCHAR(9))", "INSERT INTO patients VALUES (1, 'active')")
current.run_query("UPDATE patients SET status = 'dead' WHERE id = 1")
for node in (stale, current):
    connection = node.open_connection()
    connection.run_query("ALTER TABLE patients ADD is_active INT NOT NULL DEFAULT 0, ADD is_archived INT NOT NULL DEFAULT 0")
    if not IS_CONTROL:
        connection = node.open_connection()
    for row_id, status in connection.run_query("SELECT id, status FROM patients"):
        is_active = status == "active"
        connection.run_query(f"UPDATE patients SET is_active = {is_active}, is_archived = {not is_active} WHERE id = {row_id}")
sync_nodes(stale, current)
assert_rows_or_conflict(current, "SELECT status, is_active, is_archived FROM patients", [["dead", "0", "1"]])
