"""A laptop moves to the scope south. It cannot sync with a laptop of that scope that downloaded the same commits just before it.

In the control its former colleague has written nothing.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked

server = create_clinic_server()
moved, former, colleague = (join_scoped_node(name, server, scope) for name, scope in (("moved", "north"), ("former", "north"), ("colleague", "south")))
if not IS_CONTROL:
    former.run_query("UPDATE visits SET note = 'north edit'")
sync_checked(former, server)
sync_checked(moved, server)
server.run_query("CALL mesh_assign_scope('moved', 'south')")
sync_checked(colleague, server)
sync_checked(moved, server)
moved.run_query("UPDATE patients SET name = 'SOUTH edit'")
exit_status, output = colleague.sync_with(moved)
names = colleague.run_query("SELECT name FROM patients")
report_result((exit_status, names) == (0, [["SOUTH edit"]]), "exit_status=0 and the edit", f"{exit_status=}, {names=}, {output=}")
