"""`delete` of a withheld deletion removes the other patient, and leaves the one that the deletion meant (M2, I7).

Dan and Eve are inserted as patient 3. Dan's insert is reverted while another node separates him as 4. The conflict says that the deletion meant Dan.
`delete` must be refused, or spare Eve. CASE_CONTROL=1 resolves with `keep`.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import get_error_code

a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
insert_id = a.commit_statements("INSERT INTO patients VALUES (3, 'Dan')")
b.run_query("INSERT INTO patients VALUES (3, 'Eve')")
sync_nodes(a, b)
revert_id = a.commit_statements(f"CALL mesh_revert('{insert_id}')")
b.run_query(f"CALL mesh_resolve('{b.get_value('SELECT id FROM mesh_conflicts')}', 'separate', '{insert_id}', '[4]')")
sync_nodes(a, b)
get_error_code(a, f"CALL mesh_resolve_all('{'keep' if IS_CONTROL else 'delete'}', '--commit={revert_id}')")
names = a.run_query("SELECT name FROM patients")
report_result(["Eve"] in names, "Eve", [names, a.run_query("SELECT kind FROM mesh_conflicts")])
