"""A visit is written while its foreign key is dropped. Its patient is deleted, another clinic reuses the key, and the foreign key is added again.
That clinic's laptop gets the visit. The control writes the visit before the drop, and does not add the key again.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL

FOREIGN_KEY: str = "CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id)"
server = create_patient_server(f"CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), {FOREIGN_KEY})")
statements = ["INSERT INTO visits VALUES (20, 2, 'SOUTH note')", "ALTER TABLE visits DROP FOREIGN KEY owner"]
server.commit_statements(*(statements if IS_CONTROL else reversed(statements)))
server.commit_statements("DELETE FROM patients WHERE id = 2", "INSERT INTO patients VALUES (2, 1, 'new name', 'new chart')")
if not IS_CONTROL:
    server.run_query(f"ALTER TABLE visits ADD {FOREIGN_KEY}")
assert_no_south_value(create_north_laptop(server), "patients", "visits")
