"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md). This is a known bug.

The server deletes a south patient while a south laptop adds a visit. The server then inserts a north patient with that key, which adopts the orphan.
The north laptop gets the visit. The control inserts another key.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server()
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
south.run_query("INSERT INTO visits VALUES (21, 2, 'SOUTH orphan', 1)")
server.run_query("DELETE FROM patients WHERE id = 2")
sync_with_peer(server, south)
try_statements(server, f"INSERT INTO patients VALUES ({3 if IS_CONTROL else 2}, 1, 'new patient', NULL)")
sync_with_peer(server, north)
assert_no_south_value(north, "visits")
