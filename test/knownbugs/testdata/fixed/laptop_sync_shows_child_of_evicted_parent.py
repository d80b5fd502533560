#!/usr/bin/env python3
"""A clinic transfers a patient while a scoped laptop gives her a prescription.

After a sync with a colleague's laptop, both show the prescription without the patient, and without a conflict. A new patient with that
number then gets it, and deleting that one deletes it everywhere. CASE_CONTROL=1 syncs the laptop with the server.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked
from queries import list_conflicts, try_statements

server = create_clinic_server()
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
laptop.run_query("INSERT INTO visits VALUES (11, 1, 'insulin', 5)")
server.run_query("UPDATE patients SET clinic = 2 WHERE id = 1")
sync_checked(colleague, server)
sync_checked(laptop, server if IS_CONTROL else colleague)
orphan_query = "SELECT v.id FROM visits v LEFT JOIN patients p ON p.id = v.patient_id WHERE p.id IS NULL"
orphan_ids = {node.name: node.run_query(orphan_query) for node in (laptop, colleague) if not list_conflicts(node)}
try_statements(laptop, "INSERT INTO patients VALUES (1, 1, 'another patient', 'another chart')", "DELETE FROM patients WHERE id = 1")
sync_checked(laptop, server)
is_kept = bool(server.run_query("SELECT id FROM visits WHERE id = 11")) or any(conflict[1:] == ["visits", "[11]"] for conflict in list_conflicts(server))
report_result(not any(orphan_ids.values()) and is_kept, "no orphan without a conflict, and is_kept=True for visit 11 on the server", f"{orphan_ids=}, {is_kept=}")
