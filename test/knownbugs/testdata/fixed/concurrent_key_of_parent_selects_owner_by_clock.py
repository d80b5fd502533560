"""One node gives `doctors` a foreign key to the root, while another adds that of `notes`, which already refers to `doctors`. The earlier clock decides the
owner key, so a note of another clinic's patient follows its doctor to a laptop. The control adds the key of `notes` first.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL, Node, sync_nodes
from nodes import advance_clock

server = create_patient_server(
    "CREATE TABLE doctors (id INT PRIMARY KEY, own_patient_id INT)",
    "CREATE TABLE notes (id INT PRIMARY KEY, doctor_id INT, patient_id INT, note VARCHAR(40), FOREIGN KEY (doctor_id) REFERENCES doctors (id))",
    "INSERT INTO doctors VALUES (5, 1)",
    "INSERT INTO notes VALUES (20, 5, 2, 'SOUTH note')",
)
other = Node("other", server)
changes = [(server, "ALTER TABLE doctors ADD FOREIGN KEY (own_patient_id) REFERENCES patients (id)"), (other, "ALTER TABLE notes ADD FOREIGN KEY (patient_id) REFERENCES patients (id)")]
for node, statement in reversed(changes) if IS_CONTROL else changes:
    node.run_query(statement)
    advance_clock()
sync_nodes(other, server)
assert_no_south_value(create_north_laptop(server), "patients", "notes")
