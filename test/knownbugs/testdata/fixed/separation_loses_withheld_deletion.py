"""A withheld deletion stays in a conflict if another node separates its row and deletes the other one.

Two clinics insert Dan and Eve as patient 3, and sync. One reverts Dan's insert, which is withheld. The other concurrently separates Dan as
patient 4, and deletes Eve. Dan was then shown without a conflict. The control does not delete Eve.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
dan_insert = a.commit_statements("INSERT INTO patients VALUES (3, 'Dan')")
b.commit_statements("INSERT INTO patients VALUES (3, 'Eve')")
sync_nodes(a, b)
a.run_query(f"CALL mesh_revert('{dan_insert}')")
b.run_query(f"CALL mesh_resolve('{b.get_value('SELECT id FROM mesh_conflicts')}', 'separate', '{dan_insert}', '[4]')")
if not IS_CONTROL:
    b.run_query("DELETE FROM patients WHERE id = 3")
sync_nodes(a, b)
actual = [a.run_query("SELECT kind FROM mesh_conflicts")]
for (conflict_id,) in a.run_query("SELECT id FROM mesh_conflicts"):
    a.run_query(f"CALL mesh_resolve('{conflict_id}', 'keep')")
actual += [a.run_query("SELECT kind FROM mesh_conflicts"), a.run_query("SELECT name FROM patients WHERE id = 4")]
expected = [[["delete"]], [], [["Dan"]]]
report_result(actual == expected, expected, actual)
