"""The revert of a view's creation cannot be reverted if another node has concurrently created that name (H9, B10).

No conflict is open, and the refusal includes the rows of the reverted merge. CASE_CONTROL=1 gives the other node's view another name.
"""

from harness import IS_CONTROL, create_cluster, print_line, report_result, sync_nodes
from queries import try_statement

a, b = create_cluster(2, "CREATE TABLE results (id INT PRIMARY KEY)", "CALL mesh_branch('study')")
a.commit_statements("USE `main@study`", "CREATE VIEW report AS SELECT 1 AS version", "INSERT INTO results VALUES (1)", "USE main")
merge_id = a.commit_statements("CALL mesh_merge('study')")
b.run_query(f"CREATE VIEW {'summary' if IS_CONTROL else 'report'} AS SELECT 2 AS version")
sync_nodes(a, b)
revert_id = a.commit_statements(f"CALL mesh_revert('{merge_id}')")
print_line("conflicts:", a.run_query("SELECT kind FROM mesh_conflicts"))
print_line("second revert:", try_statement(a, f"CALL mesh_revert('{revert_id}')"))
actual = a.run_query("SELECT id FROM results")
report_result(actual == [["1"]], [["1"]], actual)
