#!/usr/bin/env python3
"""An offline laptop moves a visit from patient 1 to patient 3, both of its scope. The server transfers patient 1.

If the laptop has ever saved that visit by REPLACE, a sync with a colleague's laptop succeeds, and the visit vanishes from patient 3 without a conflict.
CASE_CONTROL=1 saves it by UPDATE; that sync is then refused, and the visit stays.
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
exit_status, _ = laptop.sync_with(colleague)
notes = laptop.run_query("SELECT note FROM visits WHERE patient_id = 3")
report_result(notes == [["insulin"]], "notes=[['insulin']] on the laptop that moved the visit", f"{notes=}, conflicts={list_conflicts(laptop)}, {exit_status=}")
