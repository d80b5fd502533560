"""The third revert in a chain on a merge opens a `delete` conflict that the first did not (H2, H9).

A branch updates a sum and deletes the row, which the node deletes too. CASE_CONTROL=1 reverts only once.
"""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
node.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "UPDATE stock SET units = units - 5", "DELETE FROM stock")
commit_id = node.commit_statements("USE main", "DELETE FROM stock", "CALL mesh_merge('study')")
for _ in range(1 if IS_CONTROL else 3):
    commit_id = node.commit_statements(f"CALL mesh_revert('{commit_id}')")
actual = [node.run_query("SELECT units FROM stock"), node.run_query("SELECT kind FROM mesh_conflicts")]
report_result(actual == [[], []], [[], []], actual)
