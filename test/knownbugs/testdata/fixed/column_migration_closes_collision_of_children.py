"""Children of colliding inserts are `foreign_key` conflicts, and belong to the parent that their author saw.

Two clinics give a new patient the number 3, and each a prescription. The collision is open, with a conflict for each prescription. A migration replaces the
column `name` by ADD, UPDATE and DROP. The prescriptions' conflicts close, both join Eve, and nothing offers `separate`. The control renames the column.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

EXPECTED = "a conflict for the prescription of the other patient, or a refusal"
north, south = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
north.commit_statements("INSERT INTO patients VALUES (3, 'Dan')", "INSERT INTO prescriptions VALUES (1, 3, 'insulin')")
south.commit_statements("INSERT INTO patients VALUES (3, 'Eve')", "INSERT INTO prescriptions VALUES (2, 3, 'aspirin')")
sync_nodes(north, south)
try:
    if IS_CONTROL:
        north.run_query("ALTER TABLE patients CHANGE name full_name VARCHAR(80)")
    else:
        north.commit_statements("ALTER TABLE patients ADD full_name VARCHAR(80)", "UPDATE patients SET full_name = name", "ALTER TABLE patients DROP name")
except SqlError as error:
    report_result(True, EXPECTED, error)
rows = north.run_query("SELECT full_name, drug FROM prescriptions r JOIN patients p ON p.id = r.patient_id ORDER BY r.id")
conflict_count = int(north.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'prescriptions'"))
report_result(conflict_count > 0, EXPECTED, f"rows={rows}, conflict_count={conflict_count}")
