"""Two different concurrent resolutions reopen the conflict, which holds both outcomes.

Two clinics insert Dan and Eve as patient 3, and sync. One separates Eve as patient 4. The other concurrently resolves with `keep`, which shows Eve.
After a sync both rows are Eve, and Dan's visit belongs to one of them. Each open conflict has one version, Eve's: Dan's name and phone, which
`separate` kept, are in no table and no conflict. The control has no `keep`.
"""

import time

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))", "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))"
)
a.commit_statements("INSERT INTO patients VALUES (3, 'Dan', 'phone-333')", "INSERT INTO visits VALUES (30, 3)")
time.sleep(0.05)
eve_insert = b.commit_statements("INSERT INTO patients VALUES (3, 'Eve', 'phone-444')")
sync_nodes(a, b)
conflict_id = a.get_value("SELECT id FROM mesh_conflicts WHERE column_name = 'name'")
a.run_query(f"CALL mesh_resolve('{conflict_id}', 'separate', '{eve_insert}', '[4]')")
for column in () if IS_CONTROL else ("name", "phone"):
    for (conflict_id,) in b.run_query(f"SELECT id FROM mesh_conflicts WHERE column_name = '{column}'"):
        b.run_query(f"CALL mesh_resolve('{conflict_id}', 'keep')")
sync_nodes(a, b)
rows, details = a.run_query("SELECT * FROM patients"), a.run_query("SELECT detail FROM mesh_conflicts")
missing_values = [value for value in ("Dan", "phone-333") if value not in repr((rows, details))]
report_result(not missing_values, "Dan's values in the table or in a conflict", f"missing_values={missing_values}, rows={rows}, conflict_count={len(details)}")
