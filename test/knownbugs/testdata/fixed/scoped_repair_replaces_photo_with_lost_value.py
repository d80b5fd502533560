"""After a restore of the only server, the repair of a scoped laptop replaces a readable photo by a reference whose bytes no node has.

The server replaced the photo after its backup. The laptop downloaded the row, but never read the photo. `repair --peer` commits the reference again, where a revert
would be refused without --allow-missing-values. `SELECT *` then fails on the server. Format 4 keeps the backup's photo. In the control the laptop has prefetched the new photo.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result
from nodes import repair_laptop, replace_directory, run_checked, sync_checked
from queries import try_statement

server = create_patient_server("ALTER TABLE patients ADD portrait LONGBLOB COMMENT 'mesh:merge=lazy'", "UPDATE patients SET portrait = REPEAT('a', 30000) WHERE id = 1")
laptop = create_north_laptop(server)
run_checked(server, "backup", server.directory + "-backup")
server.run_query("UPDATE patients SET portrait = REPEAT('b', 30000) WHERE id = 1")
sync_checked(laptop, server)
if IS_CONTROL:
    run_checked(laptop, "prefetch", "--peer", server.sync_address)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
laptop.stop_process()
repair_laptop(laptop, server)
laptop.start_process()
sync_checked(laptop, server)
rows = try_statement(server, "SELECT LEFT(portrait, 1) FROM patients WHERE id = 1")
report_result(rows in ([["a"]], [["b"]]), "either photo on the server", rows)
