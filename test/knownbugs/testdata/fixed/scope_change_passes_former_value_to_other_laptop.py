"""After its change from south to north, a laptop still shows a visit of south. An edit of it carries the whole note to another laptop of north.

CASE_CONTROL=1 inserts the visit before the laptop's first bundle, so that the change of scope evicts it.
"""

import os

from clinics import create_clinic_server
from harness import IS_CONTROL, ROOT_DIRECTORY, report_result
from nodes import join_scoped_node, run_checked, run_logged, send_bundle, sync_checked

server = create_clinic_server()
laptop, other = join_scoped_node("laptop", server, "south"), join_scoped_node("other", server, "north")
server.run_query("CALL mesh_assign_scope('laptop', 'north')")
insert_statement, bundle_path = "INSERT INTO visits VALUES (21, 2, 'SOUTH diagnosis', 1)", os.path.join(ROOT_DIRECTORY, "download.bundle")
if IS_CONTROL:
    laptop.run_query(insert_statement)
for statement in insert_statement, "UPDATE visits SET note = CONCAT(note, ', reviewed')":
    send_bundle(laptop, server).check_returncode()
    sync_checked(other, server)
    run_checked(server, "bundle write", "laptop", bundle_path)
    if not IS_CONTROL or statement != insert_statement:
        laptop.run_query(statement)
    run_logged(laptop, "bundle apply", bundle_path)  # a refusal is correct
    os.remove(bundle_path)
run_logged(other, "sync", "--peer", laptop.sync_address)  # a refusal is correct
shown_commits = "".join(other.run_command("show", commit_id).stdout for (commit_id,) in other.run_query("SELECT id FROM mesh_commits"))
leaked_lines = [line.strip() for line in shown_commits.splitlines() if "SOUTH" in line]
report_result(not leaked_lines, "leaked_lines=[] in `meshdb show` on other", f"{leaked_lines=}")
