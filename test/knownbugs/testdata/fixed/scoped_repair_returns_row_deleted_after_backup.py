"""After a restore of the only server, the repair of a scoped laptop returns a row that the server deleted after the backup, without a conflict.

The laptop had received the deletion, so the repair discards the last copy of it. The control deletes the row on the laptop.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict
from nodes import repair_laptop, replace_directory, run_checked, sync_checked

server = create_clinic_server()
laptop = create_north_laptop(server)
run_checked(server, "backup", server.directory + "-backup")
server.run_query("UPDATE patients SET name = 'new name' WHERE id = 1")
(laptop if IS_CONTROL else server).run_query("DELETE FROM visits WHERE id = 10")
sync_checked(laptop, server)
assert laptop.run_query("SELECT id FROM visits") == []
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
laptop.stop_process()
repair_laptop(laptop, server)
laptop.start_process()
sync_checked(laptop, server)
assert_rows_or_conflict(laptop, "SELECT id FROM visits", [])
