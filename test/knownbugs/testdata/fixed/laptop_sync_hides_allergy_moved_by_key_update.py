#!/usr/bin/env python3
"""An offline laptop moves an allergy, whose primary key contains its patient, from patient 1 to patient 3. The server transfers patient 1.

A sync with a colleague's laptop succeeds, and hides the allergy until a download includes the move (docs/concepts/scoped-sync.md). The colleague then
uploads the move, and every node must show the allergy. CASE_CONTROL=1 gives the table a surrogate key.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked
from queries import list_conflicts

server = create_clinic_server(
    "INSERT INTO patients VALUES (3, 1, 'other north name', NULL)",
    f"CREATE TABLE allergies (id INT, patient_id INT, name VARCHAR(20), PRIMARY KEY ({'id' if IS_CONTROL else 'patient_id, name'}), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO allergies VALUES (1, 1, 'penicillin')",
)
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
sync_checked(laptop, server)
laptop.run_query("UPDATE allergies SET patient_id = 3 WHERE patient_id = 1")
server.run_query("UPDATE patients SET clinic = 2 WHERE id = 1")
sync_checked(colleague, server)
sync_checked(laptop, colleague)
for node in colleague, laptop:
    sync_checked(node, server)
names = [node.run_query("SELECT name FROM allergies WHERE patient_id = 3") for node in (server, colleague, laptop)]
conflicts = list_conflicts(laptop)
report_result(names == [[["penicillin"]]] * 3 and not conflicts, "the allergy 'penicillin' on each node, and no conflict", f"{names=}, {conflicts=}")
