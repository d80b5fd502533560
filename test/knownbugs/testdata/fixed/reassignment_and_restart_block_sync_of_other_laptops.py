"""scoped-sync.md: two laptops of one scope can sync if their last downloads came from the same server, at most 256 of its restarts apart.

A third laptop is reassigned to their scope. `first` downloads, the server restarts, and `second` downloads. Neither has ever had another scope,
but they cannot sync. CASE_CONTROL=1 omits the reassignment.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, restart_node, sync_checked, sync_with_peer

server = create_clinic_server()
moved, former, first, second = (join_scoped_node(name, server, scope) for name, scope in (("moved", "north"), ("former", "north"), ("first", "south"), ("second", "south")))
former.run_query("UPDATE visits SET note = 'north edit'")
sync_with_peer(server, former, moved, first, second)
if not IS_CONTROL:
    server.run_query("CALL mesh_assign_scope('moved', 'south')")
sync_with_peer(server, moved, first)
restart_node(server)
server.run_query("UPDATE visits SET dose = 7 WHERE id = 20")
sync_checked(second, server)
first.run_query("UPDATE patients SET name = 'SOUTH edit'")
second.run_query("UPDATE visits SET note = 'SOUTH edit'")
results = [second.sync_with(first), first.sync_with(second)]
rows = [node.run_query("SELECT name, note FROM patients JOIN visits ON patient_id = patients.id") for node in (first, second)]
report_result([status for status, _ in results] == [0, 0] and rows == [[["SOUTH edit"] * 2]] * 2, "exit_status=0 and both edits on both laptops", f"{results=}, {rows=}")
