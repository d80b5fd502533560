"""A scoped laptop refuses (1290) to store a visit count for each patient if one of them refers to a mother outside the scope. The statement does not name that column.

The plan must be a hash join. Format 4 accepts it. In the control, the patient has no mother.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from queries import try_statement

server = create_clinic_server("ALTER TABLE patients ADD visit_count INT, ADD mother_id INT, ADD FOREIGN KEY (mother_id) REFERENCES patients (id)")
server.commit_statements("INSERT INTO patients (id, clinic) VALUES (3, 1), (4, 1)", "INSERT INTO visits (id, patient_id) VALUES (11, 1), (30, 3)")
if not IS_CONTROL:
    server.run_query("UPDATE patients SET mother_id = 2 WHERE id = 1")
counts = "SELECT q.id, COUNT(v.id) AS total FROM patients q LEFT JOIN visits v ON v.patient_id = q.id GROUP BY q.id"
result = try_statement(create_north_laptop(server), f"UPDATE patients p JOIN ({counts}) counts ON counts.id = p.id SET p.visit_count = counts.total")
report_result(result == 3, "affected_row_count=3", result)
