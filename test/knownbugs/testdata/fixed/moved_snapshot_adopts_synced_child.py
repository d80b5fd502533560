"""A child belongs to the parent that its author saw, and a deletion against a new child breaks no foreign key silently.

A READ COMMITTED transaction deletes patient 1, Ann, with her prescriptions, and gives key 1 to Cy. Sync then brings another node's new prescription for Ann. After one
more statement, COMMIT succeeds. The cascade has missed the prescription, and it is Cy's on every node, without a conflict. The control omits that statement, and gets 1213.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

clinic, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
)
laptop.run_query("INSERT INTO prescriptions VALUES (1, 1, 'insulin for Ann')")
session = clinic.open_connection()
for statement in ("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "DELETE FROM patients WHERE id = 1", "INSERT INTO patients VALUES (1, 'Cy')"):
    session.run_query(statement)
sync_nodes(laptop, clinic)
try:
    if not IS_CONTROL:
        session.run_query("SELECT COUNT(*) FROM patients")
    session.run_query("COMMIT")
except SqlError as error:
    if error.args[0] != 1213:
        raise
sync_nodes(laptop, clinic)
rows = laptop.run_query("SELECT name, drug FROM prescriptions JOIN patients ON patients.id = patient_id")
conflicts = laptop.run_query("SELECT kind FROM mesh_conflicts WHERE table_name = 'prescriptions'")
report_result(rows == [["Ann", "insulin for Ann"]] or bool(conflicts), "the prescription under Ann, or in a conflict", f"rows={rows}, conflicts={conflicts}")
