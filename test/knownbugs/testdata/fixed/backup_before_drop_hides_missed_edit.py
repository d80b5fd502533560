"""The drop lists each write that a migration's copy has missed (schema-changes.md, "Replacing a table or column").

A migration copies the patients. An allergy and a deletion then arrive by sync. The operator takes a backup table just before dropping the old one. The drop takes the
backup for the migration's copy, so the new table lacks the allergy and shows the deleted patient, with no conflict. The control takes no backup.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none'), (2, 'none'), (3, 'none')")
a.set_drop_cutoff()
a.commit_statements("CREATE TABLE people (id BIGINT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO people SELECT * FROM patients")
sync_nodes(a, b)
b.commit_statements("UPDATE patients SET allergy = 'penicillin' WHERE id = 1", "DELETE FROM patients WHERE id = 2")
sync_nodes(a, b)
if not IS_CONTROL:
    a.run_query("CREATE TABLE patients_backup AS SELECT * FROM patients")
a.run_query("DROP TABLE patients")
assert_rows_or_conflict(a, "SELECT * FROM people ORDER BY id", [["1", "penicillin"], ["3", "none"]])
