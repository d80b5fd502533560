"""A visit is written while its foreign key is dropped. Its patient is deleted, and another clinic reuses the key. That clinic's laptop gets the visit.

The control writes the visit before the drop.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL

server = create_patient_server("CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))")
statements = ["INSERT INTO visits VALUES (20, 2, 'SOUTH note')", "ALTER TABLE visits DROP FOREIGN KEY owner"]
server.commit_statements(*(statements if IS_CONTROL else reversed(statements)))
server.commit_statements("DELETE FROM patients WHERE id = 2", "INSERT INTO patients VALUES (2, 1, 'new name', 'new chart')")
assert_no_south_value(create_north_laptop(server), "patients", "visits")
