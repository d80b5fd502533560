#!/usr/bin/env python3
"""A clinic deletes a patient while a scoped laptop gives her a visit. The laptop learns of the deletion from a colleague's laptop.

Both laptops then show the visit without its patient and without a conflict, and a cleanup of orphans deletes it everywhere.
CASE_BY_BUNDLE=1 delivers the deletion by a server's bundle instead. CASE_CONTROL=1 syncs the laptop with the server.
"""

import os

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, send_bundle, sync_checked
from queries import list_conflicts

server = create_clinic_server()
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
sync_checked(laptop, server)
laptop.run_query("INSERT INTO visits VALUES (11, 1, 'new visit', 5)")
server.run_query("DELETE FROM patients WHERE id = 1")
sync_checked(colleague, server)
if os.environ.get("CASE_BY_BUNDLE") and not IS_CONTROL:
    send_bundle(server, laptop).check_returncode()
else:
    sync_checked(laptop, server if IS_CONTROL else colleague)
orphan_query = "SELECT v.id FROM visits v LEFT JOIN patients p ON p.id = v.patient_id WHERE p.id IS NULL"
states = {node.name: (node.run_query(orphan_query), list_conflicts(node)) for node in (laptop, colleague)}
is_correct = all(not orphan_ids or ["foreign_key", "visits", "[11]"] in conflicts for orphan_ids, conflicts in states.values())
report_result(is_correct, "a foreign_key conflict for each orphan", f"(orphan_ids, conflicts)={states}")
