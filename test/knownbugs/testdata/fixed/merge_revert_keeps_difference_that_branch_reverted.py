"""The revert of a merge leaves a difference that the branch had reverted in its deleted row (P4, H14).

A branch takes 5 from 100, deletes the row, and reverts the update. After the merge and its revert, the row must show 100.
CASE_CONTROL=1 omits the branch's revert.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
update_id = node.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "UPDATE stock SET units = units - 5")
node.run_query("DELETE FROM stock")
if not IS_CONTROL:
    node.run_query(f"CALL mesh_revert('{update_id}')")
merge_id = node.commit_statements("USE main", "CALL mesh_merge('study')")
node.run_query(f"CALL mesh_revert('{merge_id}')")
actual = [node.run_query("SELECT units FROM stock"), node.run_query("SELECT kind FROM mesh_conflicts")]
expected = [[["100"]], []]
report_result(actual == expected, expected, actual)
