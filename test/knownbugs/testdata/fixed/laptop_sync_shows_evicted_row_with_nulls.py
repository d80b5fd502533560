"""No node shows a change before the changes that it depends on (the brief), and a row that leaves the scope is evicted (docs/concepts/scopes.md).

A reverted insert leaves a patient shown, in a `delete` conflict. One laptop resolves that with `keep`. The patient is transferred, and another laptop evicts it.
The two laptops sync. The second then shows the patient with NULL in every other column, and no conflict. In the control the patient is not transferred.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import get_conflict_id, try_statements

server = create_clinic_server()
insert_commit = server.commit_statements("INSERT INTO patients VALUES (5, 1, 'first name', 'C-5')")
server.commit_statements("UPDATE patients SET name = 'edited name' WHERE id = 5", f"CALL mesh_revert('{insert_commit}')")
older, newer = join_scoped_node("older", server, "north"), join_scoped_node("newer", server, "north")
sync_with_peer(server, older)
try_statements(older, f"CALL mesh_resolve('{get_conflict_id(older)}', 'keep')")
server.run_query(f"UPDATE patients SET clinic = 2 WHERE id = {2 if IS_CONTROL else 5}")
sync_with_peer(server, newer)
older.sync_with(newer)
rows = newer.run_query("SELECT * FROM patients WHERE id = 5")
report_result(not any(None in row for row in rows), "no patient 5, or its values", f"rows={rows}")
