"""An acknowledged edit is never lost, and after a restore of the only server `repair --peer` commits again "the node's own commits that the server lacks"
(docs/operations/repair.md).

After a backup, a south patient is transferred to north. A north laptop corrects a dose, and has not uploaded that. The server is restored from the backup.
The repair exits with 0 and discards the edit, although its log is intact and the server has the visit. In the control the transfer precedes the backup.
"""

import re

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, repair_laptop, replace_directory, run_checked, sync_with_peer

transfer = "UPDATE patients SET clinic = 1 WHERE id = 2"
server = create_clinic_server(*[transfer] * IS_CONTROL)
north = join_scoped_node("north", server, "north")
run_checked(server, "backup", server.directory + "-backup")
server.commit_statements(transfer, "UPDATE patients SET name = 'lost edit' WHERE id = 1")
sync_with_peer(server, north)
north.run_query("UPDATE visits SET dose = 777 WHERE id = 20")
replace_directory(server, server.directory + "-backup")
run_checked(server, "accept-loss")
north.stop_process()
repair_laptop(north, server)
north.start_process()
sync_with_peer(server, north)
text = repr(server.run_query("SELECT dose FROM visits WHERE id = 20") + server.run_query("SELECT detail FROM mesh_conflicts"))
report_result(bool(re.search(r"\b777\b", text)), "dose=777 in visit 20 or a conflict", text)
