"""Deleting a patient against a new prescription never breaks a foreign key silently.

A server deletes its newest patient, Bob, while a laptop prescribes for him. The server then copies the patients to a new table under the same keys, and moves
the foreign key. Its next patient gets Bob's AUTO_INCREMENT key. After a sync she has his prescription, and no conflict is open. The control migrates by ALTER TABLE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

FOREIGN_KEY = "CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id)"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20))",
    f"CREATE TABLE prescriptions (id INT AUTO_INCREMENT PRIMARY KEY, patient_id INT, drug VARCHAR(20), {FOREIGN_KEY})",
    "INSERT INTO patients (name) VALUES ('Ann'), ('Bob')",
)
laptop.run_query("INSERT INTO prescriptions (patient_id, drug) SELECT id, 'insulin' FROM patients WHERE name = 'Bob'")
server.run_query("DELETE FROM patients WHERE name = 'Bob'")
if IS_CONTROL:
    server.run_query("ALTER TABLE patients MODIFY name VARCHAR(80)")
else:
    server.commit_statements(
        "RENAME TABLE patients TO old_patients",
        "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(80))",
        "INSERT INTO patients SELECT * FROM old_patients",
        "ALTER TABLE prescriptions DROP FOREIGN KEY owner",
        f"ALTER TABLE prescriptions ADD {FOREIGN_KEY}",
        "DROP TABLE old_patients",
    )
server.run_query("INSERT INTO patients (name) VALUES ('Cy')")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name, drug FROM prescriptions r JOIN patients p ON p.id = r.patient_id", [["Bob", "insulin"]])
