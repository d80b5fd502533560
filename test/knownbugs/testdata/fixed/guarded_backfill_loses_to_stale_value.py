"""A resumable backfill, `SET flag = (expression) WHERE id BETWEEN ... AND flag = 0`, silently loses to a stale node's value.

traceComparedNumbers marks the column as computed, so traceBackfills skips it. The control omits `flag = 0`.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

stale, current = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, status VARCHAR(9))", "INSERT INTO patients VALUES (1, 'active')")
current.run_query("UPDATE patients SET status = 'dead' WHERE id = 1")
guard: str = "" if IS_CONTROL else " AND is_active = 0"
for node in (stale, current):
    node.run_query("ALTER TABLE patients ADD is_active INT NOT NULL DEFAULT 0")
    node.run_query(f"UPDATE patients SET is_active = (status = 'active') WHERE id BETWEEN 1 AND 1000{guard}")
sync_nodes(stale, current)
assert_rows_or_conflict(current, "SELECT status, is_active FROM patients", [["dead", "0"]])
