"""`restore` returns the references that a deletion set to NULL, also under a dropped foreign key or column (conflicts.md, "What restore returns").

A server deletes a patient, which sets her bed's reference to NULL. A migration then replaces that column by ADD, UPDATE and DROP. A laptop's new prescription
arrives, and `restore` returns the patient. The bed has no patient, and no conflict holds the reference. The control reverts the deletion, which gives a `schema` conflict.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "CREATE TABLE beds (id INT PRIMARY KEY, patient_id INT, CONSTRAINT occupant FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO patients VALUES (1)",
    "INSERT INTO beds VALUES (7, 1)",
)
laptop.run_query("INSERT INTO prescriptions VALUES (1, 1)")
deletion = server.commit_statements("DELETE FROM patients")
server.commit_statements(
    "ALTER TABLE beds ADD occupant_id INT, ADD FOREIGN KEY (occupant_id) REFERENCES patients (id) ON DELETE SET NULL",
    "UPDATE beds SET occupant_id = patient_id",
    "ALTER TABLE beds DROP FOREIGN KEY occupant, DROP patient_id",
)
sync_nodes(server, laptop)
try:
    server.run_query(f"CALL mesh_revert('{deletion}')" if IS_CONTROL else f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
except SqlError as error:
    report_result(True, "the reference, a conflict or a refusal", error)
assert_rows_or_conflict(server, "SELECT occupant_id FROM beds", [["1"]])
