"""After a restore of the only server, `repair --peer` commits again "the node's own commits that the server lacks" (docs/operations/repair.md).

One laptop inserts a patient, and another edits it. The patient is transferred to a clinic without laptops. The server is restored from an earlier backup.
The editor's laptop is repaired first, and discards its edit. The other repair returns the patient without it. The control repairs in the other order.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, repair_laptop, replace_directory, run_checked, sync_with_peer

server = create_clinic_server()
inserter, editor = join_scoped_node("inserter", server, "north"), join_scoped_node("editor", server, "north")
run_checked(server, "backup", server.directory + "-backup")
inserter.run_query("INSERT INTO patients VALUES (5, 1, 'first name', NULL)")
sync_with_peer(server, inserter, editor)
editor.run_query("UPDATE patients SET name = 'corrected name' WHERE id = 5")
sync_with_peer(server, editor)
server.run_query("UPDATE patients SET clinic = 3 WHERE id = 5")
sync_with_peer(server, inserter, editor)
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
for laptop in (inserter, editor) if IS_CONTROL else (editor, inserter, editor):  # a refused repair gets a second attempt
    laptop.stop_process()
    repair_laptop(laptop, server, may_fail=True)
    laptop.start_process()
    laptop.sync_with(server)
text = repr(server.run_query("SELECT name FROM patients WHERE id = 5") + server.run_query("SELECT detail FROM mesh_conflicts"))
report_result("corrected name" in text, "'corrected name' in patient 5 or a conflict", text)
