"""A merged 301 in a `max` cell is reverted while a later 7113 hides it. The revert of 7113 must not show 301 again without a conflict (H3, H14).

CASE_CONTROL=1 omits the node's earlier write and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
a.run_query("CALL mesh_branch('analysis')")
if not IS_CONTROL:
    first: str = a.commit_statements("UPDATE readings SET peak = 8400")
    a.run_query(f"CALL mesh_revert('{first}')")
merge: str = a.commit_statements("UPDATE `main@analysis`.readings SET peak = 301", "CALL mesh_merge('analysis')")
last: str = a.commit_statements("UPDATE readings SET peak = 7113")
a.commit_statements(f"CALL mesh_revert('{merge}')", f"CALL mesh_revert('{last}')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["0"]])
