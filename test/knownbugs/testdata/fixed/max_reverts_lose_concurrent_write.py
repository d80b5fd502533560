"""a writes 28 to a `max` cell, and b concurrently 75 and, after a sync, 90. b reverts both of its writes, the later first. a's 28 must show.

The cell shows 0 without a conflict. The control reverts the earlier write first.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
first: str = b.commit_statements("UPDATE readings SET peak = 75")
a.run_query("UPDATE readings SET peak = 28")
sync_nodes(a, b)
second: str = b.commit_statements("UPDATE readings SET peak = 90")
for commit in (first, second) if IS_CONTROL else (second, first):
    b.run_query(f"CALL mesh_revert('{commit}')")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["28"]])
