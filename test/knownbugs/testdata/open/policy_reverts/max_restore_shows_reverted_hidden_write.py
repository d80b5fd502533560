"""Two nodes write 32 and 54 to a `max` cell. The row is deleted, and both writes are reverted. `restore` must show 0, or leave a conflict (H3).

It shows the reverted 32. CASE_CONTROL=1 omits 32 and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from queries import get_conflict_id

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
updates = [] if IS_CONTROL else [a.commit_statements("UPDATE readings SET peak = 32")]
updates.append(b.commit_statements("UPDATE readings SET peak = 54"))
sync_nodes(a, b)
a.run_query("DELETE FROM readings")
sync_nodes(a, b)
for update in updates:
    b.run_query(f"CALL mesh_revert('{update}')")
conflict_id: str = get_conflict_id(b, "kind = 'delete'")
b.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
assert_rows_or_conflict(b, "SELECT peak FROM readings", [["0"]])
