"""A laptop deletes a patient whom the server renumbers and gives a visit. After a sync with a colleague, it shows that visit without a conflict of its own.

In the control the server does not renumber the patient.
"""

from clinics import create_patient_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked
from queries import list_conflicts

key = 1 if IS_CONTROL else 7
server = create_patient_server("CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON UPDATE CASCADE)")
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
laptop.run_query("DELETE FROM patients WHERE id = 1")
server.commit_statements(f"UPDATE patients SET id = {key} WHERE id = 1", f"INSERT INTO visits VALUES (11, {key})")
sync_checked(colleague, server)
sync_checked(laptop, colleague)
conflicts = list_conflicts(laptop)
report_result(["foreign_key", "visits", "[11]"] in conflicts, "a foreign_key conflict of visit 11", conflicts)
