"""After a restore of the only server, the repair of a stale scoped laptop returns a mistaken dose, and that of a current laptop does not return its revert.

The server sets a dose of 500, which one laptop downloads, and reverts that, which the other downloads. The backup has the right dose, 5. After both repairs every node
shows 500, without a conflict. Format 4 leaves 5. The control corrects the dose by an UPDATE, which gives a conflict.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, assert_rows_or_conflict
from nodes import join_scoped_node, repair_laptop, replace_directory, run_checked, sync_checked

server = create_clinic_server()
stale, current = join_scoped_node("stale", server, "north"), join_scoped_node("current", server, "north")
run_checked(server, "backup", server.directory + "-backup")
mistake = server.commit_statements("UPDATE visits SET dose = 500 WHERE id = 10")
sync_checked(stale, server)
if IS_CONTROL:
    server.run_query("UPDATE visits SET dose = 5 WHERE id = 10")
else:
    run_checked(server, "revert", mistake)
sync_checked(current, server)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
for laptop in stale, current:
    laptop.stop_process()
    repair_laptop(laptop, server)
assert_rows_or_conflict(server, "SELECT dose FROM visits WHERE id = 10", [["5"]])
