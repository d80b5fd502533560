"""A merge hides the node's 1305 in a `max` cell behind 3604. The branch lowers that to 1207 while the node deletes the row. `restore` must keep 1305.

It showed 1207 without a conflict. In the control the node does not delete the row.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
a.commit_statements("CALL mesh_branch('analysis')", "UPDATE readings SET peak = 1305", "UPDATE `main@analysis`.readings SET peak = 3604")
a.commit_statements("CALL mesh_merge('analysis')", "UPDATE `main@analysis`.readings SET peak = 1207")
if not IS_CONTROL:
    a.run_query("DELETE FROM readings")
a.run_query("CALL mesh_merge('analysis')")
for (conflict,) in a.run_query("SELECT id FROM mesh_conflicts WHERE kind = 'delete'"):
    a.run_query(f"CALL mesh_resolve('{conflict}', 'restore')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["1305"]])
