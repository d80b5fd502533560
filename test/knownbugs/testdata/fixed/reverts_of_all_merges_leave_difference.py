"""Every merge of a branch is reverted, but its difference remains in the total, without a conflict (P4, P5, H14).

A branch takes 5 from 100, reverts that, and is merged. It undoes the revert and is merged, then reverts again and is merged.
The node reverts the three merges, oldest first. CASE_CONTROL=1 reverts the third merge before the second.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
branch_commit_id = node.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "UPDATE stock SET units = units - 5")
merge_ids = []
for index in range(3):
    branch_commit_id = node.commit_statements("USE `main@study`", f"CALL mesh_revert('{branch_commit_id}')")
    merge_ids.append(node.commit_statements("USE main", "CALL mesh_merge('study')"))
    if index == 0:
        node.run_query(f"CALL mesh_revert('{merge_ids.pop()}')")
for merge_id in merge_ids[::-1] if IS_CONTROL else merge_ids:
    node.run_query(f"CALL mesh_revert('{merge_id}')")
assert_rows_or_conflict(node, "SELECT units FROM stock", [["100"]])
