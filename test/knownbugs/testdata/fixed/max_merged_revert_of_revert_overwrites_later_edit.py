"""A branch reverts 4800 in a `max` cell and is merged, and the node writes 2506. The branch undoes its revert. Its merge must keep 2506.

It showed 4800 without a conflict. In the control the node makes both reverts.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

DATABASE = "main" if IS_CONTROL else "`main@analysis`"

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
update: str = a.commit_statements("UPDATE readings SET peak = 4800")
revert: str = a.commit_statements("CALL mesh_branch('analysis')", f"USE {DATABASE}", f"CALL mesh_revert('{update}')")
a.commit_statements("USE main", "CALL mesh_merge('analysis')", "UPDATE readings SET peak = 2506")
a.commit_statements(f"USE {DATABASE}", f"CALL mesh_revert('{revert}')", "USE main", "CALL mesh_merge('analysis')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["2506"]])
