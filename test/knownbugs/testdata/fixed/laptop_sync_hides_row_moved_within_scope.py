"""A scope holds the descendants of its root rows (docs/concepts/scopes.md), and an acknowledged write is shown or in a conflict.

An offline laptop moves a visit from patient 1 to patient 3, both of its scope. The server transfers patient 1. The laptop then syncs with a laptop that has the transfer.
Neither shows the visit under patient 3 or in a conflict, until it reaches a server. In the control patient 1 is not transferred.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import list_conflicts

server = create_clinic_server("INSERT INTO patients VALUES (3, 1, 'other north name', NULL)")
older, newer = join_scoped_node("older", server, "north"), join_scoped_node("newer", server, "north")
sync_with_peer(server, older)
older.run_query("UPDATE visits SET patient_id = 3 WHERE id = 10")
server.run_query(f"UPDATE patients SET clinic = 2 WHERE id = {2 if IS_CONTROL else 1}")
sync_with_peer(server, newer)
older.sync_with(newer)
notes = older.run_query("SELECT note FROM visits WHERE patient_id = 3")
report_result(notes == [["north note"]], "notes=[['north note']] on the laptop that moved the visit", f"notes={notes}, conflicts={list_conflicts(older)}")
