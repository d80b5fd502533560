"""A pin lasts 30 days or until `mesh_unpin_row` (docs/concepts/scopes.md).

A pinned south patient is deleted. `mesh_unpin_row` then fails with error 1032, although the scope lists the pin. North goes on receiving that patient's orphans.
The control releases the pin before the deletion.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server("CALL mesh_pin_row('north', 'patients', 'id', '2')")
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
statements = ["DELETE FROM patients WHERE id = 2", "CALL mesh_unpin_row('north', 'patients', 'id', '2')"]
try_statements(server, *reversed(statements) if IS_CONTROL else statements)
south.run_query("INSERT INTO visits VALUES (21, 2, 'SOUTH orphan', 1)")
sync_with_peer(server, south, north)
assert_no_south_value(north, "patients", "visits")
