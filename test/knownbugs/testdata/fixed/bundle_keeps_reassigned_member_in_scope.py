"""A laptop "judges the other's scope and revocation as of its own last download" (docs/concepts/scoped-sync.md).

A laptop learns of a new member of its scope by link. That member is reassigned, and the laptop's next download, a bundle, includes the reassignment.
The laptop still gives that member the scope's later rows. In the control the laptop syncs by link twice before the reassignment.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, send_bundle, sync_with_peer

server = create_clinic_server()
north = join_scoped_node("north", server, "north")
sync_with_peer(server, north)
reassigned = join_scoped_node("reassigned", server, "north")
sync_with_peer(server, *[north] * (2 if IS_CONTROL else 1))
server.commit_statements("CALL mesh_assign_scope('reassigned', 'south')", "UPDATE patients SET name = 'later name' WHERE id = 1")
assert send_bundle(server, north).returncode == 0
reassigned.sync_with(north)
names = reassigned.run_query("SELECT name FROM patients")
report_result(["later name"] not in names, "no 'later name' on the reassigned laptop", f"names={names}")
