"""A collided visit moves from patient 1 to patient 3 of the same clinic. Patient 1 is then transferred to the scope south.

The south laptop gets the visit of patient 3 with its later edits, and the north laptop loses it. CASE_CONTROL=1 omits the colliding insert.
Refusing the move, as bde5e1b8 does, is correct.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, sync_with_peer
from queries import try_statement

server = create_clinic_server("INSERT INTO patients VALUES (3, 1, 'second north name', NULL)")
other_server = Server("other", server)
north, south = join_scoped_node("north", server, "north"), join_scoped_node("south", server, "south")
server.run_query("INSERT INTO visits VALUES (77, 1, 'first', 1)")
if not IS_CONTROL:
    other_server.run_query("INSERT INTO visits VALUES (77, 1, 'second', 2)")
sync_with_peer(server, other_server, north, south)
try_statement(server, "UPDATE visits SET patient_id = 3 WHERE id = 77")
sync_with_peer(server, north, south)
server.commit_statements("UPDATE patients SET clinic = 2 WHERE id = 1", "UPDATE visits SET note = 'written after the transfer' WHERE id = 77")
sync_with_peer(server, north, south)
query = "SELECT id, patient_id, note FROM visits WHERE patient_id = 3"
expected = {"north": server.run_query(query), "south": []}
actual = {"north": north.run_query(query), "south": south.run_query(query)}
report_result(actual == expected, f"visits of patient 3 {expected}", actual)
