"""The third revert in a chain opens a `delete` conflict that the first did not, if the first undid a merge and a revert together (H2, H9).

CASE_CONTROL=1 reverts only once.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
node.run_query("CALL mesh_branch('study')")
revert_ids = []
for _ in range(2):
    deletion_id = node.commit_statements("DELETE FROM stock")
    revert_ids.append(node.commit_statements(f"CALL mesh_revert('{deletion_id}')"))
node.run_query(f"CALL mesh_revert('{revert_ids[0]}')")
merge_id = node.commit_statements("USE `main@study`", "UPDATE stock SET units = units - 5", "DELETE FROM stock", "USE main", "CALL mesh_merge('study')")
revert_id = node.commit_statements(f"CALL mesh_revert('{revert_ids[1]}', '{merge_id}')")
for _ in range(0 if IS_CONTROL else 2):
    revert_id = node.commit_statements(f"CALL mesh_revert('{revert_id}')")
actual = [node.run_query("SELECT units FROM stock"), node.run_query("SELECT kind FROM mesh_conflicts")]
report_result(actual == [[], []], [[], []], actual)
