"""After a scoped node inserts an outside key, "each scope goes on showing only its own patient's values and children" (docs/concepts/scopes.md).

A north laptop has an unsent edit of a patient whom a bundle evicts to south. It then inserts a new patient with that key. The transferred patient becomes a
hidden duplicate, and vanishes from south's laptop. In the control the laptop has no unsent edit.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, send_bundle, sync_with_peer
from queries import list_conflicts, try_statements

server = create_clinic_server()
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
sync_with_peer(server, north)
if not IS_CONTROL:
    north.run_query("UPDATE patients SET name = 'unsent edit' WHERE id = 1")
server.run_query("UPDATE patients SET clinic = 2 WHERE id = 1")
send_bundle(server, north)
try_statements(north, "INSERT INTO patients VALUES (1, 1, 'new patient', 'new chart')")
sync_with_peer(server, north, south)
charts = south.run_query("SELECT chart FROM patients WHERE id = 1")
report_result(charts == [["north chart"]], "charts=[['north chart']] on south", f"charts={charts}, conflicts={list_conflicts(south)}")
