"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

A patient is transferred to south, which edits it and adds a visit. An offline north laptop deletes the patient by mistake, and the server reverts that.
The revert puts the superseded clinic into a conflict, so north gets all that south has written, although nobody assigned the patient to north.
The control undoes the deletion with `restore`.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import get_conflict_id, try_statements

server = create_clinic_server()
north = join_scoped_node("north", server, "north")
server.commit_statements("UPDATE patients SET clinic = 2 WHERE id = 1", "UPDATE patients SET name = 'SOUTH edit' WHERE id = 1", "INSERT INTO visits VALUES (30, 1, 'SOUTH visit', 1)")
deletion_commit = north.commit_statements("DELETE FROM patients WHERE id = 1")
sync_with_peer(server, north)
conflict_id = get_conflict_id(server, "kind = 'delete'")
try_statements(server, f"CALL mesh_resolve('{conflict_id}', 'restore')" if IS_CONTROL else f"CALL mesh_revert('{deletion_commit}')")
sync_with_peer(server, north)
assert_no_south_value(north, "patients", "visits")
