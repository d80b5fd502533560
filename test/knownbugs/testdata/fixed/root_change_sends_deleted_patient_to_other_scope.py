"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

A south patient of clinic 2 and district 7 is deleted while a laptop edits it and adds a visit. The administrator then assigns rows by district, and north is district 2.
The north laptop receives the orphan and the edit, because the deleted patient's clinic is read as a district. In the control, north is district 3.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

north_district = 3 if IS_CONTROL else 2
server = create_clinic_server("ALTER TABLE patients ADD district INT", f"UPDATE patients SET district = IF(clinic = 1, {north_district}, 7)")
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
south.commit_statements("INSERT INTO visits VALUES (21, 2, 'SOUTH orphan', 1)", "UPDATE patients SET name = 'SOUTH edit'")
server.run_query("DELETE FROM patients WHERE id = 2")
sync_with_peer(server, south, north)
try_statements(server, "CALL mesh_set_scope_root('patients', 'district')", f"CALL mesh_set_scope('north', '[{north_district}]')", "CALL mesh_set_scope('south', '[7]')")
sync_with_peer(server, north)
assert_no_south_value(north, "patients", "visits")
