"""After a restore of the only server, the repair of a scoped laptop erases a column that the backup had.

A lost migration added `memo`, and one UPDATE moved `note` into it. `repair --peer` repeats only the write of NULL to `note`. It refuses for a lost column only if the
laptop's own commits wrote to it. The text is then on no node, without a conflict. Format 4 keeps the note. The control leaves `note` alone.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import repair_laptop, replace_directory, run_checked, sync_checked
from queries import count_conflicts

server = create_clinic_server()
laptop = create_north_laptop(server)
run_checked(server, "backup", server.directory + "-backup")
server.commit_statements("ALTER TABLE visits ADD memo VARCHAR(40)", "UPDATE visits SET memo = note" + ("" if IS_CONTROL else ", note = NULL"))
sync_checked(laptop, server)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
laptop.stop_process()
repair_laptop(laptop, server, may_fail=True)
row = server.run_query("SELECT * FROM visits WHERE id = 10")[0]
report_result("north note" in row or count_conflicts(server) > 0, "'north note' in visit 10, or a conflict", row)
