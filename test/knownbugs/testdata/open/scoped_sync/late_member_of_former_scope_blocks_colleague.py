"""An offline administrator moves a laptop to south, which meanwhile downloads the edit of a new north laptop. It cannot sync with a south laptop that downloaded just before it.

In the control the new laptop writes nothing.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_administrator, join_scoped_node, sync_with_peer

server = create_clinic_server()
administrator = join_administrator("administrator", server)
moved, colleague = join_scoped_node("moved", server, "north"), join_scoped_node("colleague", server, "south")
sync_with_peer(server, administrator)
administrator.run_query("CALL mesh_assign_scope('moved', 'south')")
late = join_scoped_node("late", server, "north")
if not IS_CONTROL:
    late.run_query("UPDATE visits SET note = 'north edit'")
sync_with_peer(server, late, moved, administrator, colleague, moved)
moved.run_query("UPDATE patients SET name = 'SOUTH edit'")
exit_status, _ = colleague.sync_with(moved)
report_result(exit_status == 0, "exit_status=0", f"{exit_status=}")
