"""A node reverts the merge of 800 into a `max` cell, and writes 712. A revert on the branch writes 800 again. Its merge must keep 712.

It showed 800 without a conflict. In the control the node does not write 107 beside the branch.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
a.commit_statements("CALL mesh_branch('analysis')", "UPDATE `main@analysis`.readings SET peak = 800")
if not IS_CONTROL:
    a.run_query("UPDATE readings SET peak = 107")
merge: str = a.commit_statements("CALL mesh_merge('analysis')")
a.commit_statements(f"CALL mesh_revert('{merge}')", "UPDATE readings SET peak = 712")
update: str = a.commit_statements("USE `main@analysis`", "UPDATE readings SET peak = 2711")
a.commit_statements(f"CALL mesh_revert('{update}')", "USE main", "CALL mesh_merge('analysis')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["712"]])
