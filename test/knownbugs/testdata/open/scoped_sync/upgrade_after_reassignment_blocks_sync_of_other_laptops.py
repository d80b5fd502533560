"""scoped-sync.md: two laptops of one scope can sync if their last downloads came from the same server.

Under format 4 a third laptop leaves north and writes in south. After the upgrade `second` downloads again, at the commits that `first` has.
Neither has ever had another scope, but they cannot sync. CASE_CONTROL=1 omits the reassignment. MESHDB_FORMAT_4 is the earlier binary.
"""

import os

import harness
from clinics import create_clinic_server
from nodes import join_scoped_node, restart_node, sync_with_peer

tested_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_4"]
server = create_clinic_server()
moved, first, second = (join_scoped_node(name, server, "north") for name in ("moved", "first", "second"))
if not harness.IS_CONTROL:
    server.run_query("CALL mesh_assign_scope('moved', 'south')")
sync_with_peer(server, moved)
moved.run_query("UPDATE visits SET dose = 7")
sync_with_peer(server, moved, first, second)
harness.BINARY = tested_binary
for node in (server, first, second):
    restart_node(node)
sync_with_peer(server, second)
first.run_query("UPDATE patients SET name = 'north edit'")
second.run_query("UPDATE visits SET note = 'north edit'")
results = [second.sync_with(first), first.sync_with(second)]
rows = [node.run_query("SELECT name, note FROM patients JOIN visits ON patient_id = patients.id") for node in (first, second)]
harness.report_result([status for status, _ in results] == [0, 0] and rows == [[["north edit"] * 2]] * 2, "exit_status=0 and both edits on both laptops", f"{results=}, {rows=}")
