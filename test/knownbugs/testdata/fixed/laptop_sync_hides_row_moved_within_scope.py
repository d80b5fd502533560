"""A scope holds the descendants of its root rows (docs/concepts/scopes.md), and an install needs no upload (docs/concepts/scoped-sync.md).

An offline laptop moves a visit from patient 1 to patient 3, both of its scope. The server transfers patient 1. The laptop then syncs with a laptop that has the transfer.
Both must then show the same visits, and every node the moved one once the second laptop has uploaded the move. In the control patient 1 is not transferred.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked, sync_with_peer
from queries import list_conflicts

server = create_clinic_server("INSERT INTO patients VALUES (3, 1, 'other north name', NULL)")
older, newer = join_scoped_node("older", server, "north"), join_scoped_node("newer", server, "north")
sync_with_peer(server, older)
older.run_query("UPDATE visits SET patient_id = 3 WHERE id = 10")
server.run_query(f"UPDATE patients SET clinic = 2 WHERE id = {2 if IS_CONTROL else 1}")
sync_with_peer(server, newer)
sync_checked(older, newer)
query = "SELECT note FROM visits WHERE patient_id = 3"
are_equal = older.run_query(query) == newer.run_query(query)
sync_with_peer(server, newer, older)
notes, conflicts = [node.run_query(query) for node in (server, newer, older)], list_conflicts(older)
is_correct = are_equal and notes == [[["north note"]]] * 3 and not conflicts
report_result(is_correct, "equal laptops, then 'north note' on each node, and no conflict", f"{are_equal=}, {notes=}, {conflicts=}")
