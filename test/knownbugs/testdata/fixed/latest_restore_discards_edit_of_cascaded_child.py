"""An acknowledged edit is never lost. A child that `restore` returns keeps its surviving edits as `update` conflicts (conflicts.md,
"What `restore` returns"), and under `latest` the later write is shown.

The server deletes a patient, which cascades to her prescription. An offline laptop stops that prescription, in a `latest` column, and adds another.
`restore` returns the patient, and the prescription is active again. The laptop's edit is in no table, and its `delete` conflict has closed.
A `max` column that the laptop lowered behaves alike. The control has the default policy.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

policy = "" if IS_CONTROL else "COMMENT 'mesh:merge=latest'"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, status VARCHAR(10) {policy}, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1)",
    "INSERT INTO prescriptions VALUES (10, 1, 'active')",
)
server.run_query("DELETE FROM patients WHERE id = 1")
laptop.commit_statements("UPDATE prescriptions SET status = 'stopped' WHERE id = 10", "INSERT INTO prescriptions VALUES (11, 1, 'active')")
sync_nodes(server, laptop)
conflict_id = server.get_value("SELECT id FROM mesh_conflicts WHERE kind = 'foreign_key'")
server.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
assert_rows_or_conflict(server, "SELECT id, status FROM prescriptions ORDER BY id", [["10", "stopped"], ["11", "active"]])
