"""Overlapping edits are visible conflicts, and a scoped node gets no value of another scope.

One administrator removes clinic 2 from a scope. Another, who has not received that, adds clinic 3 to the list that it sees. The later change wins whole,
no conflict opens, and the scope has clinic 2 again. The control omits the second change.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result, sync_nodes
from nodes import Inviter, Server, advance_clock
from queries import count_conflicts

server = create_patient_server("CALL mesh_set_scope('north', '[1, 2]')")
other = Server("other", Inviter(server, "--admin"))
server.run_query("CALL mesh_set_scope('north', '[1]')")
advance_clock()
if not IS_CONTROL:
    other.run_query("CALL mesh_set_scope('north', '[1, 2, 3]')")
sync_nodes(other, server)
clinics, conflict_count = create_north_laptop(server).run_query("SELECT clinic FROM patients"), count_conflicts(server)
report_result(["2"] not in clinics or conflict_count > 0, "no patient of clinic 2 on the laptop, or conflict_count>0", f"clinics={clinics}, conflict_count={conflict_count}")
