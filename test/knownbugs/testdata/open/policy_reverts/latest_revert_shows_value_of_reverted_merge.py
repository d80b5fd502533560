"""A merged 33 in a `latest` cell is reverted while a later 68 hides it. The revert of 68 must not show 33 again without a conflict (H3, H14).

The merge had lost to the node's 7, which was then reverted. CASE_CONTROL=1 omits that write and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, level INT COMMENT 'mesh:merge=latest')", "INSERT INTO readings VALUES (1, 0)")
a.run_query("CALL mesh_branch('analysis')")
first = None if IS_CONTROL else a.commit_statements("UPDATE readings SET level = 7")
merge: str = a.commit_statements("UPDATE `main@analysis`.readings SET level = 33", "CALL mesh_merge('analysis')")
if first:
    a.run_query(f"CALL mesh_revert('{first}')")
last: str = a.commit_statements("UPDATE readings SET level = 68")
a.commit_statements(f"CALL mesh_revert('{merge}')", f"CALL mesh_revert('{last}')")
assert_rows_or_conflict(a, "SELECT level FROM readings", [["0"]])
