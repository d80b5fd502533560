"""An orphan follows its last parent, even if that is deleted (docs/concepts/scopes.md).

A north patient has been renumbered. The server deletes the patient while another full node adds a visit. The north laptop gets neither the visit nor its conflict.
In the control the patient keeps its first key.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, Node, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import list_conflicts

key = 1 if IS_CONTROL else 7
server = create_clinic_server("DELETE FROM visits WHERE id = 10", f"UPDATE patients SET id = {key} WHERE id = 1")
north, other = join_scoped_node("north", server, "north"), Node("other", server)
other.run_query(f"INSERT INTO visits VALUES (11, {key}, 'late note', 1)")
server.run_query(f"DELETE FROM patients WHERE id = {key}")
sync_with_peer(server, other, north)
notes = north.run_query("SELECT note FROM visits")
report_result(notes == [["late note"]], "notes=[['late note']] on north", f"notes={notes}, conflicts={list_conflicts(north)}")
