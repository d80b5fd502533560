#!/usr/bin/env python3
"""An offline laptop moves an allergy, whose primary key contains its patient, from patient 1 to patient 3. The server transfers patient 1.

A sync with a colleague's laptop succeeds, and patient 3 then has no allergy and no conflict on the laptop that entered it.
CASE_CONTROL=1 gives the table a surrogate key; that sync is then refused, and the allergy stays.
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
exit_status, _ = laptop.sync_with(colleague)
names = laptop.run_query("SELECT name FROM allergies WHERE patient_id = 3")
report_result(names == [["penicillin"]], "names=[['penicillin']] on the laptop that moved the allergy", f"{names=}, conflicts={list_conflicts(laptop)}, {exit_status=}")
