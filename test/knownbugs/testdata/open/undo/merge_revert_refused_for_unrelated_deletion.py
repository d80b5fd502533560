"""The revert of a merge is refused as that of a copy migration, although the new table only has the dropped one's column names.

CASE_CONTROL=1 leaves out the deletion.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE codes (id INT PRIMARY KEY, name TEXT)", "INSERT INTO codes VALUES (1, 'x')")
node.commit_statements("CALL mesh_branch('work')", "USE `main@work`", "DROP TABLE codes")
node.commit_statements("CREATE TABLE wards (id INT PRIMARY KEY, name TEXT)", "INSERT INTO wards VALUES (1, 'east')")
merge_id = node.commit_statements("USE main", "CALL mesh_merge('work')")
if not os.environ.get("CASE_CONTROL"):
    node.run_query("DELETE FROM wards")
try:
    node.run_query(f"CALL mesh_revert('{merge_id}')")
except SqlError as error:
    report_result(False, "a revert", error)
rows = node.run_query("SELECT name FROM codes")
report_result(rows == [["x"]], [["x"]], rows)
