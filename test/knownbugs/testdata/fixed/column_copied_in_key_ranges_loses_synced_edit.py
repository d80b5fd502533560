"""The drop of a column lists each write that its copy has missed, also if the migration copies in batches.

A migration moves a column to a table of its own, in ranges of the primary key. An edit then arrives by sync, and the old column is dropped. The edit is in no table
and no conflict. The control copies all rows in one statement.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20), allergy VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', '1', 'none'), (1001, 'Bob', '2', 'none')",
)
a.set_drop_cutoff()
b.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
a.run_query("CREATE TABLE allergies (patient_id INT PRIMARY KEY, substance VARCHAR(20))")
for condition in [""] if IS_CONTROL else ["WHERE id BETWEEN 1 AND 1000", "WHERE id BETWEEN 1001 AND 2000"]:
    a.run_query(f"INSERT INTO allergies SELECT id, allergy FROM patients {condition}")
sync_nodes(a, b)
a.run_query("ALTER TABLE patients DROP allergy")
assert_rows_or_conflict(a, "SELECT substance FROM allergies WHERE patient_id = 1", [["penicillin"]])
