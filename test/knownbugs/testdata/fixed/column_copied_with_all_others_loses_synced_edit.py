"""The drop of a column lists each write that its copy has missed.

A migration moves the only other column of a table to a new table, with the key. An edit then arrives by sync, and the old column is dropped. The edit is in no table
and no conflict. The control's table has a further column, which the statement does not read.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, f"CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20){', name TEXT' if IS_CONTROL else ''})", "INSERT INTO patients (id, allergy) VALUES (1, 'none')")
a.set_drop_cutoff()
b.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
a.commit_statements("CREATE TABLE allergies (patient_id INT PRIMARY KEY, substance VARCHAR(20))", "INSERT INTO allergies SELECT id, allergy FROM patients")
sync_nodes(a, b)
a.run_query("ALTER TABLE patients DROP allergy")
assert_rows_or_conflict(a, "SELECT substance FROM allergies", [["penicillin"]])
