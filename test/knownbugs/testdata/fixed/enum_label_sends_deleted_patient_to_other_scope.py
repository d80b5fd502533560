"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

The root column is an ENUM. A south laptop edits a patient and adds a visit while the server deletes that patient. A migration then adds a label before the others.
The north laptop receives the orphan and the patient's edit. The control adds the label at the end.
"""

from clinics import assert_no_south_value
from harness import IS_CONTROL
from nodes import Server, join_scoped_node, sync_with_peer
from queries import try_statements

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic ENUM('north', 'south'), name VARCHAR(40))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'north', 'north name'), (2, 'south', 'SOUTH name')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    """CALL mesh_set_scope('north', '["north"]')""",
    """CALL mesh_set_scope('south', '["south"]')""",
)
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
south.commit_statements("INSERT INTO visits VALUES (20, 2, 'SOUTH note')", "UPDATE patients SET name = 'SOUTH edit'")
server.run_query("DELETE FROM patients WHERE id = 2")
sync_with_peer(server, south, north)
labels = "'north', 'south', 'east'" if IS_CONTROL else "'east', 'north', 'south'"
try_statements(server, f"ALTER TABLE patients MODIFY clinic ENUM({labels})")
sync_with_peer(server, north)
assert_no_south_value(north, "patients", "visits")
