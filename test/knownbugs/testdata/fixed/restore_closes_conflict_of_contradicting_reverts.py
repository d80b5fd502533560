"""`restore` of a row closes the conflict between a revert of a difference and an undone one, which the deletion had not seen (P4).

CASE_CONTROL=1 omits the deletion.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
update_id = a.commit_statements("UPDATE stock SET units = units - 5")
sync_nodes(a, b)
a.commit_statements("CALL mesh_branch('study')", "USE `main@study`", f"CALL mesh_revert('{update_id}')")
revert_id = a.commit_statements("USE main", f"CALL mesh_revert('{update_id}')")
a.commit_statements(f"CALL mesh_revert('{revert_id}')", "CALL mesh_merge('study')")
if not IS_CONTROL:
    b.run_query("DELETE FROM stock")
sync_nodes(a, b)
a.run_query("CALL mesh_resolve_all('restore', '--kind=delete')")
actual = [a.run_query("SELECT kind FROM mesh_conflicts")]
a.run_query("CALL mesh_resolve_all('keep', '--kind=update')")
actual += [a.run_query("SELECT units FROM stock"), a.run_query("SELECT kind FROM mesh_conflicts")]
expected = [[["update"]], [["95"]], []]
report_result(actual == expected, expected, actual)
