"""scopes.md, "Migrations": after the drop of an owner key's constraint, the owner key stays in force, and no row leaves a laptop.

North saves its patient with REPLACE, and keeps the visit. When clinic 1 later becomes clinic 11, the laptop loses that visit.
CASE_CONTROL=1 saves the patient with UPDATE.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result
from nodes import sync_checked

server = create_patient_server(
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "ALTER TABLE visits DROP FOREIGN KEY owner",
    "INSERT INTO visits VALUES (10, 1)",
    "UPDATE patients SET name = 'corrected' WHERE id = 1" if IS_CONTROL else "REPLACE INTO patients VALUES (1, 1, 'corrected', 'north chart')",
)
laptop = create_north_laptop(server)
if not laptop.run_query("SELECT id FROM visits"):
    raise RuntimeError("the laptop lacks visit 10 before the migration")
server.commit_statements("UPDATE patients SET clinic = 11 WHERE clinic = 1", "CALL mesh_set_scope('north', '[11]')")
sync_checked(laptop, server)
rows = laptop.run_query("SELECT id FROM visits")
report_result(rows == [["10"]], "visit 10", rows)
