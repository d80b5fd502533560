"""b reverts 22 and then 17 in a `max` cell, while a deletes the row and reverts that. After b undoes the revert of 22, that must show, or a conflict (H3).

The reverted 17 shows, and its `update` conflict closes. CASE_CONTROL=1 omits the deletion and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
first: str = a.commit_statements("UPDATE readings SET peak = 22")
sync_nodes(a, b)
second: str = b.commit_statements("UPDATE readings SET peak = 17")
revert: str = b.commit_statements(f"CALL mesh_revert('{first}')")
sync_nodes(a, b)
b.run_query(f"CALL mesh_revert('{second}')")
advance_clock()
if not IS_CONTROL:
    deletion: str = a.commit_statements("DELETE FROM readings")
    a.run_query(f"CALL mesh_revert('{deletion}')")
sync_nodes(a, b)
b.run_query(f"CALL mesh_revert('{revert}')")
assert_rows_or_conflict(b, "SELECT peak FROM readings", [["22"]])
