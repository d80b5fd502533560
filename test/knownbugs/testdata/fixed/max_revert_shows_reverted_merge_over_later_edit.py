"""b reverts a merge that raised a `max` cell to 81, and writes 80. a concurrently writes 74, syncs, and reverts that. 80 must stay, or be in a conflict.

The reverted 81 shows without a conflict. In the control a writes 81 by SQL instead of through a branch.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
a.commit_statements("CALL mesh_branch('analysis')", "UPDATE readings SET peak = 64", "UPDATE `main@analysis`.readings SET peak = 81")
sync_nodes(a, b)
mistake: str = a.commit_statements("UPDATE readings SET peak = 81" if IS_CONTROL else "CALL mesh_merge('analysis')")
b.run_query("UPDATE readings SET peak = 30")
sync_nodes(a, b)
b.run_query(f"CALL mesh_revert('{mistake}')")
update: str = a.commit_statements("UPDATE readings SET peak = 74")
b.run_query("UPDATE readings SET peak = 80")
sync_nodes(a, b)
a.run_query(f"CALL mesh_revert('{update}')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["80"]])
