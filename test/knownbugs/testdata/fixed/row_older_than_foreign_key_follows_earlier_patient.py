"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

A north patient is deleted, and a south patient gets that key. A full node that has seen both writes a note for the south patient, while the server adds the notes' foreign key.
The note is taken for an orphan of the deleted patient, so the north laptop gets it. In the control the node has the foreign key before its insert.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL, Node
from nodes import join_scoped_node, sync_with_peer

server = create_clinic_server(
    "DELETE FROM patients WHERE id = 1", "INSERT INTO patients VALUES (1, 2, 'SOUTH new patient', NULL)", "CREATE TABLE notes (id INT PRIMARY KEY, patient_id INT, body TEXT)"
)
north, other = join_scoped_node("north", server, "north"), Node("other", server)
server.run_query("ALTER TABLE notes ADD FOREIGN KEY (patient_id) REFERENCES patients (id)")
if IS_CONTROL:
    sync_with_peer(server, other)
other.run_query("INSERT INTO notes VALUES (1, 1, 'SOUTH body')")
sync_with_peer(server, other, north)
assert_no_south_value(north, "notes")
