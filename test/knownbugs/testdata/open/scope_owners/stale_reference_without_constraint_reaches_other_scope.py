"""While a foreign key is dropped, a patient is deleted and another clinic reuses the key. A node that has seen neither then writes a visit of the
deleted patient, and that clinic's laptop gets it. The control keeps the foreign key.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL, Node, sync_nodes
from nodes import advance_clock

server = create_patient_server(
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))",
    *([] if IS_CONTROL else ["ALTER TABLE visits DROP FOREIGN KEY owner"]),
)
other = Node("other", server)
changes = [
    (server, ["DELETE FROM patients WHERE id = 2", "INSERT INTO patients VALUES (2, 1, 'new name', 'new chart')"]),
    (other, ["INSERT INTO visits VALUES (20, 2, 'SOUTH note')"]),
]
for node, statements in changes:
    node.commit_statements(*statements)
    advance_clock()
sync_nodes(other, server)
assert_no_south_value(create_north_laptop(server), "patients", "visits")
