"""A scope has the deletion markers of its own rows, and an orphan follows its last parent, even if that is deleted (docs/concepts/scopes.md).

The server deletes a north visit, and changes the root column from INT to VARCHAR. The north laptop then inserts that visit's key again.
After the sync the new visit is hidden on every node, in a `delete` conflict. The control changes the column to BIGINT.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import list_conflicts, try_statements

server = create_clinic_server()
north = join_scoped_node("north", server, "north")
server.run_query("DELETE FROM visits WHERE id = 10")
try_statements(server, f"ALTER TABLE patients MODIFY clinic {'BIGINT' if IS_CONTROL else 'VARCHAR(9)'}")
sync_with_peer(server, north)
north.run_query("INSERT INTO visits VALUES (10, 1, 'new note', 1)")
sync_with_peer(server, north)
notes = server.run_query("SELECT note FROM visits WHERE id = 10")
report_result(notes == [["new note"]], "notes=[['new note']]", f"notes={notes}, conflicts={list_conflicts(server)}")
