"""scopes.md, "Migrations": the owner key stays in force when a second foreign key is added.

Two nodes add the same foreign key to `visits` under different names, and one then adds a second key to `prescriptions`. That table became full_only.
CASE_CONTROL=1 uses one name.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, Node, report_result, sync_nodes
from nodes import advance_clock
from queries import try_statement

PATIENT_KEY: str = "FOREIGN KEY (patient_id) REFERENCES patients (id)"
server = create_patient_server(
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, visit_id INT, patient_id INT, FOREIGN KEY (visit_id) REFERENCES visits (id))",
    "INSERT INTO visits VALUES (10, 1), (20, 2)",
    "INSERT INTO prescriptions VALUES (100, 10, 1), (200, 20, 1)",
)
other = Node("other", server)
server.run_query(f"ALTER TABLE visits ADD CONSTRAINT owner {PATIENT_KEY}")
advance_clock()
other.commit_statements(f"ALTER TABLE visits ADD CONSTRAINT {'owner' if IS_CONTROL else 'patient'} {PATIENT_KEY}", f"ALTER TABLE prescriptions ADD {PATIENT_KEY}")
sync_nodes(other, server)
rows = try_statement(create_north_laptop(server), "SELECT id FROM prescriptions")
report_result(rows == [["100"]], "prescription 100", rows)
