#!/usr/bin/env python3
"""An offline laptop moves a visit from patient 1 to patient 3, both of its scope. The server transfers patient 1.

A sync with a colleague's laptop succeeds, and hides the visit until a download includes the move (docs/concepts/scoped-sync.md). The colleague then
uploads the move, and every node must show the visit. The laptop had saved it by REPLACE, or with CASE_CONTROL=1 by UPDATE.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked
from queries import list_conflicts

server = create_clinic_server("INSERT INTO patients VALUES (3, 1, 'other north name', NULL)")
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
laptop.run_query("UPDATE visits SET note = 'insulin' WHERE id = 10" if IS_CONTROL else "REPLACE INTO visits VALUES (10, 1, 'insulin', 5)")
sync_checked(laptop, server)
laptop.run_query("UPDATE visits SET patient_id = 3 WHERE id = 10")
server.run_query("UPDATE patients SET clinic = 2 WHERE id = 1")
sync_checked(colleague, server)
sync_checked(laptop, colleague)
for node in colleague, laptop:
    sync_checked(node, server)
notes = [node.run_query("SELECT note FROM visits WHERE patient_id = 3") for node in (server, colleague, laptop)]
conflicts = list_conflicts(laptop)
report_result(notes == [[["insulin"]]] * 3 and not conflicts, "the note 'insulin' on each node, and no conflict", f"{notes=}, {conflicts=}")
