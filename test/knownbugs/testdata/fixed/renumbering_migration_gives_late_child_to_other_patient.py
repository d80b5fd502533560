"""A child belongs to the parent that its author saw. If that key has passed to another row, it is a `foreign_key` conflict.

The server renumbers the patients by copying them to a new table, much as step 2 of the changelog does. An offline laptop has prescribed
for Bob under his old key, which is Ann's in the new table. After a sync the prescription is Ann's, and no conflict is open.
The control renumbers the patients with UPDATE, and gets a conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

create_patients = "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))"
add_foreign_key = "ALTER TABLE prescriptions ADD CONSTRAINT patient FOREIGN KEY (patient_id) REFERENCES patients (id)"
server, laptop = create_cluster(
    2,
    create_patients,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT)",
    add_foreign_key,
    "INSERT INTO patients VALUES (1, 'Bob'), (2, 'Ann')",
    "INSERT INTO prescriptions VALUES (10, 1)",
)
laptop.run_query("INSERT INTO prescriptions SELECT 11, id FROM patients WHERE name = 'Bob'")
server.run_query("ALTER TABLE prescriptions DROP FOREIGN KEY patient")
if IS_CONTROL:
    server.commit_statements("UPDATE patients SET id = id + 10", "UPDATE patients SET id = 13 - id")
else:
    server.commit_statements("RENAME TABLE patients TO old_patients", create_patients, "INSERT INTO patients SELECT 3 - id, name FROM old_patients", "DROP TABLE old_patients")
server.commit_statements("UPDATE prescriptions SET patient_id = 3 - patient_id", add_foreign_key)
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM prescriptions JOIN patients ON patients.id = patient_id WHERE prescriptions.id = 11", [["Bob"]])
