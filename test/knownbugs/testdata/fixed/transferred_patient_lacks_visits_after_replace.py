"""scopes.md, "Migrations": after the drop of an owner key's constraint, the owner key stays in force.

South saves its patient with REPLACE, and later transfers the patient to north. The north laptop gets the patient without the visit.
CASE_CONTROL=1 saves the patient with UPDATE.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result

server = create_patient_server(
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "ALTER TABLE visits DROP FOREIGN KEY owner",
    "INSERT INTO visits VALUES (20, 2)",
    "UPDATE patients SET name = 'corrected' WHERE id = 2" if IS_CONTROL else "REPLACE INTO patients VALUES (2, 2, 'corrected', 'SOUTH chart')",
    "UPDATE patients SET clinic = 1 WHERE id = 2",
)
rows = create_north_laptop(server).run_query("SELECT p.id, v.id FROM patients p LEFT JOIN visits v ON v.patient_id = p.id WHERE p.id = 2")
report_result(rows == [["2", "20"]], "patient 2 with visit 20", rows)
