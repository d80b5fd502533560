"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

The administrator adds clinic 2 to the scope north by mistake. A laptop's download is cut early, and the administrator corrects the scope.
At the next sync the server resumes the old download: the laptop installs all of clinic 2, then evicts it, and its change feed keeps the values.
In the control, no download starts before the correction.
"""

import os

from api import get_resource
from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer
from proxy import Proxy

server = create_clinic_server()
server.insert_rows("visits:id,patient_id,note", 20000, lambda key: f"{key},2,SOUTH {os.urandom(16).hex()}", first_id=1000)
north = join_scoped_node("north", server, "north")
cursor = north.get_value("SELECT mesh_change_cursor()")
server.run_query("CALL mesh_set_scope('north', '[1, 2]')")
proxy = Proxy(server, cut_after_bytes=100000)
if not IS_CONTROL:
    assert north.sync_with(proxy)[0] != 0 and north.get_value("SELECT COUNT(*) FROM visits") == "1"
server.run_query("CALL mesh_set_scope('north', '[1]')")
proxy.cut_after_bytes, proxy.downstream_bytes = None, 0
sync_with_peer(proxy, north)
changes = get_resource(north, f"changes?cursor={cursor}&limit=100000").get("changes", [])
row_count = sum("SOUTH" in str(change["after"]) for change in changes)
report_result(
    row_count == 0 and proxy.downstream_bytes < 100000, "no south row in the feed, and under 100000 bytes after the correction", f"row_count={row_count}, downstream_bytes={proxy.downstream_bytes}"
)
