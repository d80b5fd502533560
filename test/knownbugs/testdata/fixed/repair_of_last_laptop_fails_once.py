"""After a restore of the only server, `repair --peer` on each laptop is the remedy, and that server needs no `accept-loss` (docs/operations/repair.md).

The only server is restored from a backup. The repair of its last laptop exits with 1 and "the link to server has ended". A second run succeeds.
The control runs `accept-loss` first.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, replace_directory, run_checked, sync_with_peer

server = create_clinic_server()
north = join_scoped_node("north", server, "north")
run_checked(server, "backup", server.directory + "-backup")
server.run_query("UPDATE patients SET name = 'lost edit' WHERE id = 1")
sync_with_peer(server, north)
north.run_query("UPDATE visits SET dose = 7 WHERE id = 10")
north.stop_process()
replace_directory(server, server.directory + "-backup")
if IS_CONTROL:
    run_checked(server, "accept-loss")
result = north.run_command("repair", "--peer", server.sync_address)
report_result(result.returncode == 0, "exit_status=0", f"exit_status={result.returncode} {result.stderr.strip()[-100:]}")
