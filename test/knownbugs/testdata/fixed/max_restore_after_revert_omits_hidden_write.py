"""A refresh hides a branch's 1601 in a `max` cell behind 5300. The branch deletes the row and reverts 5300. `restore` must keep 1601.

It showed 0 without a conflict. In the control the branch does not delete the row.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
update: str = a.commit_statements("CALL mesh_branch('analysis')", "UPDATE readings SET peak = 5300")
for statement in ("UPDATE `main@analysis`.readings SET peak = 1601", "CALL mesh_branch_refresh('analysis')", "USE `main@analysis`"):
    a.run_query(statement)
if not IS_CONTROL:
    a.run_query("DELETE FROM readings")
a.run_query(f"CALL mesh_revert('{update}')")
for (conflict,) in a.run_query("SELECT id FROM mesh_conflicts WHERE kind = 'delete'"):
    a.run_query(f"CALL mesh_resolve('{conflict}', 'restore')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["1601"]])
