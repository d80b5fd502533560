"""Two nodes each revert one of a row's two deletions. The row returns with a difference that one of these reverts has undone (P4).

No `update` conflict is open, and `keep` of any `delete` conflict leaves that total. CASE_CONTROL=1 syncs between the two reverts.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, units INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
update_id = a.commit_statements("UPDATE stock SET units = units - 5")
revert_id = a.commit_statements(f"CALL mesh_revert('{update_id}')")
first_deletion_id = a.commit_statements("DELETE FROM stock")
return_id = a.commit_statements(f"CALL mesh_revert('{revert_id}', '{first_deletion_id}')")
second_deletion_id = a.commit_statements("DELETE FROM stock")
return_revert_id = a.commit_statements(f"CALL mesh_revert('{return_id}')")
sync_nodes(a, b)
a.run_query(f"CALL mesh_revert('{return_revert_id}')")
if IS_CONTROL:
    sync_nodes(a, b)
b.run_query(f"CALL mesh_revert('{second_deletion_id}')")
sync_nodes(a, b)
a.run_query("CALL mesh_resolve_all('keep', '--kind=delete')")
actual = [a.run_query("SELECT units FROM stock"), a.run_query("SELECT kind FROM mesh_conflicts")]
report_result(actual[0] == [["95"]] or actual[1] != [], "95 or a conflict", actual)
