"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

A letter of south's patient 2 and visit 20 is in a `delete` conflict. The administrator changes its table's owner key from the patient to the visit.
The recorded parent key 2 is then read as north's visit 2, and the north laptop lists the letter's edit. In the control, north's visit has the key 3.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server(
    "CREATE TABLE letters (id INT PRIMARY KEY, patient_id INT, visit_id INT, body VARCHAR(40),"
    " CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id), CONSTRAINT by_visit FOREIGN KEY (visit_id) REFERENCES visits (id))",
    f"INSERT INTO visits VALUES ({3 if IS_CONTROL else 2}, 1, 'north note', 1)",
    "INSERT INTO letters VALUES (1, 2, 20, 'SOUTH body')",
    "CALL mesh_set_scope_table('letters', 'by_patient')",
)
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
south.run_query("UPDATE letters SET body = 'SOUTH edit'")
server.run_query("DELETE FROM letters")
sync_with_peer(server, south, north)
try_statements(server, "CALL mesh_set_scope_table('letters', 'by_visit')")
sync_with_peer(server, north)
assert_no_south_value(north, "letters")
