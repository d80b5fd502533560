"""A max column was lowered once, and all nodes have that. Two nodes then merge branches that raise it to 90 and to 50. It must show 90 without a conflict.
The control omits the lowering.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

first, second = create_cluster(2, "CREATE TABLE risks (id INT PRIMARY KEY, score INT)", "INSERT INTO risks VALUES (1, 10)", "CALL mesh_set_policy('risks', 'score', 'max')")
if not IS_CONTROL:
    first.run_query("UPDATE risks SET score = 5")
sync_nodes(first, second)
for node, score in ((first, 90), (second, 50)):
    node.commit_statements("CALL mesh_branch('analysis')", f"UPDATE `main@analysis`.risks SET score = {score}", "CALL mesh_merge('analysis')")
sync_nodes(first, second)
actual = first.get_value("SELECT score FROM risks"), first.run_query("SELECT kind FROM mesh_conflicts")
report_result(actual == ("90", []), ("90", []), actual)
