""""Two laptops of one scope can sync if their last downloads came from the same server" (docs/concepts/scoped-sync.md).

One laptop stays offline while the server restarts 12 times and the other laptop syncs after each start. The two then cannot sync with each other.
The control has 3 restarts.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer

server = create_clinic_server()
offline, online = join_scoped_node("offline", server, "north"), join_scoped_node("online", server, "north")
sync_with_peer(server, offline)
for dose in range(3 if IS_CONTROL else 12):
    server.stop_process()
    server.start_process()
    server.run_query(f"UPDATE visits SET dose = {dose}")
    sync_with_peer(server, online)
exit_status, output = offline.sync_with(online)
report_result(exit_status == 0, "exit_status=0", f"exit_status={exit_status} {output[-100:]}")
