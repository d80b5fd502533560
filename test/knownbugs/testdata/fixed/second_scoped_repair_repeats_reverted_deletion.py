"""After a restore of the only server, a second laptop's `repair` hides a patient whose deletion was reverted, although repair.md's order is followed.

The first laptop has the revert, and the second only the deletion. A `delete` conflict opens, but the tables show the earlier write, and the
`keep` that repair.md recommends deletes the patient. CASE_CONTROL=1 syncs the second laptop after the revert too.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, repair_laptop, replace_directory, run_checked, sync_with_peer
from queries import count_conflicts

server = create_clinic_server()
recent, stale = join_scoped_node("recent", server, "north"), join_scoped_node("stale", server, "north")
run_checked(server, "backup", server.directory + "-backup")
deletion = server.commit_statements("DELETE FROM patients WHERE id = 1")
sync_with_peer(server, stale)
run_checked(server, "revert", deletion)
sync_with_peer(server, recent, *[stale] * IS_CONTROL)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
for laptop in recent, stale:
    laptop.stop_process()
    repair_laptop(laptop, server)
rows = server.run_query("SELECT id FROM patients WHERE id = 1")
report_result(rows == [["1"]], "[['1']]", f"{rows}, conflict_count={count_conflicts(server)}")
