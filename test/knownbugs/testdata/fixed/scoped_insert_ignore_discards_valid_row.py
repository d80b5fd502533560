"""A scoped node refuses what it cannot do, and an acknowledged edit is never lost.

Django's many-to-many add() is INSERT IGNORE. On a scoped laptop it links a patient to a staff member, whose row exists but is outside the scope.
The statement returns OK, and the link is on no node and in no conflict. A full node stores it, and IGNORE hides no other refusal of a scoped node.
The control omits IGNORE, and gets error 1452.
"""

from harness import IS_CONTROL, SqlError, report_result
from nodes import Server, join_scoped_node, sync_with_peer
from queries import list_conflicts, try_statement

server = Server("server")
server.commit_statements(
    "CREATE TABLE staff (id INT PRIMARY KEY AUTO_INCREMENT, name VARCHAR(20))",
    "CREATE TABLE patients (id INT PRIMARY KEY AUTO_INCREMENT, clinic INT)",
    "CREATE TABLE patients_carers (id INT PRIMARY KEY AUTO_INCREMENT, patient_id INT, staff_id INT, UNIQUE (patient_id, staff_id),"
    " FOREIGN KEY (patient_id) REFERENCES patients (id), FOREIGN KEY (staff_id) REFERENCES staff (id))",
    "INSERT INTO staff VALUES (1, 'nurse')",
    "INSERT INTO patients VALUES (1, 1)",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
laptop = join_scoped_node("laptop", server, "north")
result = try_statement(laptop, f"INSERT {'' if IS_CONTROL else 'IGNORE'} INTO patients_carers (patient_id, staff_id) VALUES (1, 1)")
sync_with_peer(server, laptop)
links = server.run_query("SELECT patient_id, staff_id FROM patients_carers")
report_result(isinstance(result, SqlError) or links == [["1", "1"]], "a refusal, or links=[['1', '1']] on the server", f"result={result}, links={links}, conflicts={list_conflicts(server)}")
