"""scopes.md, "Migrations": after the drop of an owner key's constraint, the owner key stays in force, and no row leaves a laptop.

A migration drops the constraint, and adds 1 to the references and then to the patients' keys. The laptop loses its patient's visit.
CASE_CONTROL=1 updates the patients first.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result
from nodes import sync_checked

server = create_patient_server(
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO visits VALUES (10, 1), (20, 2)",
)
laptop = create_north_laptop(server)
updates = ["UPDATE visits SET patient_id = patient_id + 1", "UPDATE patients SET id = id + 1 ORDER BY id DESC"]
server.commit_statements("ALTER TABLE visits DROP FOREIGN KEY owner", *(reversed(updates) if IS_CONTROL else updates))
sync_checked(laptop, server)
rows = laptop.run_query("SELECT * FROM visits")
report_result(rows == [["10", "2"]], "visit 10 of patient 2", rows)
