"""Overlapping edits are visible conflicts, and `repair --peer` is the remedy after a restore of the only server (docs/operations/repair.md).

The only server is restored from a backup and edits a cell. A laptop's unsent edit of that cell is committed again by `repair --peer`.
From then on `meshdb conflicts`, GET /conflicts and `meshdb resolve` fail on the server and the laptop with "commit is unknown to this node".
In the control the laptop has uploaded no commit of the same process before the backup.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, repair_laptop, replace_directory, run_checked, sync_with_peer

server = create_clinic_server()
north = join_scoped_node("north", server, "north")
if not IS_CONTROL:
    north.run_query("UPDATE visits SET note = 'early edit' WHERE id = 10")
sync_with_peer(server, north)
run_checked(server, "backup", server.directory + "-backup")
server.run_query("UPDATE patients SET name = 'lost edit' WHERE id = 1")
sync_with_peer(server, north)
north.run_query("UPDATE visits SET dose = 7 WHERE id = 10")
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
server.run_query("UPDATE visits SET dose = 8 WHERE id = 10")
north.stop_process()
repair_laptop(north, server)
north.start_process()
sync_with_peer(server, north)
results = [node.run_command("conflicts") for node in (server, north)] + [server.run_command("resolve", "--all", "keep")]
errors = [result.stderr.strip() for result in results if result.returncode]
report_result(not errors and "dose = 7" in results[0].stdout, "errors=[] and dose = 7 in the listing", f"errors={errors}")
