"""A branch's merge raises a `max` cell and is reverted, and a user then lowers the cell. The revert of that revert must keep the edit (H2).

It shows the branch's 87 without a conflict. In the control the node does not write 38 beside the branch.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
a.commit_statements("CALL mesh_branch('analysis')", "UPDATE `main@analysis`.readings SET peak = 87")
if not IS_CONTROL:
    a.run_query("UPDATE readings SET peak = 38")
merge: str = a.commit_statements("CALL mesh_merge('analysis')")
revert: str = a.commit_statements(f"CALL mesh_revert('{merge}')")
a.commit_statements("UPDATE readings SET peak = 26", f"CALL mesh_revert('{revert}')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["26"]])
