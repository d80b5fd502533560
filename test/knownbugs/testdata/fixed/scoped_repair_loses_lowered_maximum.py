"""After a restore of the only server, `repair` silently undoes a laptop's acknowledged correction of a `max` column.

The backup has 50. The server writes 88, and the laptop corrects that to 16. After the repair every node shows 50, without a conflict.
The correction names only the lost 88 as lowered, and the repeated 88 does not supersede 50. CASE_CONTROL=1 omits the write of 88.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict
from nodes import repair_laptop, replace_directory, run_checked, sync_checked

server = create_clinic_server("CALL mesh_set_policy('visits', 'dose', 'max')", "UPDATE visits SET dose = 50 WHERE id = 10")
laptop = create_north_laptop(server)
run_checked(server, "backup", server.directory + "-backup")
server.run_query(f"UPDATE visits SET {'note = NULL' if IS_CONTROL else 'dose = 88'} WHERE id = 10")
sync_checked(laptop, server)
laptop.run_query("UPDATE visits SET dose = 16 WHERE id = 10")
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
laptop.stop_process()
repair_laptop(laptop, server)
assert_rows_or_conflict(server, "SELECT dose FROM visits WHERE id = 10", [["16"]])
