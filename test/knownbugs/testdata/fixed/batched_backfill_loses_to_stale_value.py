"""A backfill of two added columns in ranges of the primary key, on another connection than ADD COLUMN, silently loses to a stale node's values.

isSelectedBy treats `id BETWEEN` as naming one row. The control omits the range.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

stale, current = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, status VARCHAR(9))", "INSERT INTO patients VALUES (1, 'active')")
current.run_query("UPDATE patients SET status = 'dead' WHERE id = 1")
key_range: str = "" if IS_CONTROL else " AND id BETWEEN 1 AND 1000"
for node in (stale, current):
    node.run_query("ALTER TABLE patients ADD is_active INT NOT NULL DEFAULT 0, ADD needs_visit INT NOT NULL DEFAULT 0")
    connection = node.open_connection()
    connection.run_query(f"UPDATE patients SET is_active = 1, needs_visit = 1 WHERE status = 'active'{key_range}")
    connection.run_query(f"UPDATE patients SET is_active = 0, needs_visit = 0 WHERE status = 'dead'{key_range}")
sync_nodes(stale, current)
assert_rows_or_conflict(current, "SELECT status, is_active, needs_visit FROM patients", [["dead", "0", "0"]])
