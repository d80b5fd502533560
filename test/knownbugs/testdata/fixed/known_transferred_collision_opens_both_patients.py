"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md). This is a known bug.

The server and a south laptop each insert a south patient with the key 3. The server transfers the shown patient to north.
The north laptop also gets the other patient's name and visit. The control separates the two before the transfer.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import get_conflict_id, try_statements

server = create_clinic_server()
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
south.commit_statements("INSERT INTO patients VALUES (3, 2, 'SOUTH other patient', NULL)", "INSERT INTO visits VALUES (30, 3, 'SOUTH other note', 1)")
insert_commit = server.commit_statements("INSERT INTO patients VALUES (3, 2, 'transferred', NULL)")
sync_with_peer(server, south)
if IS_CONTROL:
    conflict_id = get_conflict_id(server, "kind = 'update'")
    server.run_query(f"CALL mesh_resolve('{conflict_id}', 'separate', '{insert_commit}', '[4]')")
try_statements(server, "UPDATE patients SET clinic = 1 WHERE name = 'transferred'")
sync_with_peer(server, north)
assert_no_south_value(north, "patients", "visits")
