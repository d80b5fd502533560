"""In a deleted row, one call reverts an earlier revert of 3900 and a later write of 1003. The returned row must show 3900 under `latest`, or a conflict (H3).

It shows the reverted 1003. CASE_CONTROL=1 omits the deletion and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, level INT COMMENT 'mesh:merge=latest')", "INSERT INTO readings VALUES (1, 0)")
first: str = a.commit_statements("UPDATE readings SET level = 3900")
revert: str = a.commit_statements(f"CALL mesh_revert('{first}')")
last: str = a.commit_statements("UPDATE readings SET level = 1003")
deletion = None if IS_CONTROL else a.commit_statements("DELETE FROM readings")
a.run_query(f"CALL mesh_revert('{revert}', '{last}')")
if deletion:
    a.run_query(f"CALL mesh_revert('{deletion}')")
assert_rows_or_conflict(a, "SELECT level FROM readings", [["3900"]])
