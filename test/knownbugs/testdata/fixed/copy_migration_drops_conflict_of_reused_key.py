"""A conflict is never dropped, and a child belongs to the parent that its author saw. schema-changes.md: "A drop does not decide an open conflict".

The server gives Ann's key to Cy while a laptop prescribes for Ann, so the prescription is a `foreign_key` conflict. A migration then copies the
prescriptions to a new table and drops the old one, as the manual advises for a new primary key. The prescription is now Cy's, and no conflict is open.
Copying the reference to a new column does the same. The control receives the prescription after the migration.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, print_line, sync_nodes

columns = "id INT, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id)"
server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", f"CREATE TABLE prescriptions ({columns}, PRIMARY KEY (id))", "INSERT INTO patients VALUES (1, 'Ann')"
)
server.commit_statements("DELETE FROM patients WHERE id = 1", "INSERT INTO patients VALUES (1, 'Cy')")
laptop.run_query("INSERT INTO prescriptions SELECT 10, id FROM patients WHERE name = 'Ann'")
if not IS_CONTROL:
    sync_nodes(server, laptop)
server.run_query(f"CREATE TABLE medications ({columns}, PRIMARY KEY (patient_id, id))")
try:
    server.commit_statements("INSERT INTO medications SELECT * FROM prescriptions", "DROP TABLE prescriptions")
except SqlError as error:
    print_line(f"the migration was refused: {error}")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM medications JOIN patients ON patients.id = patient_id", [["Ann"]])
