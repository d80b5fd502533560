"""A scoped node refuses what it cannot do, and otherwise gives MySQL's results.

A trigger keeps the number of prescriptions in the shared table drugs. On a scoped laptop it counts only the scope's rows, and every node then shows 1 instead of 4,
without a conflict. The control inserts on a full laptop.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, Node, assert_rows_or_conflict, sync_nodes
from queries import try_statement

server = create_patient_server(
    "CREATE TABLE drugs (id INT PRIMARY KEY, use_count INT)",
    "CALL mesh_set_scope_table('drugs', 'shared_writable')",
    "INSERT INTO drugs VALUES (1, 0)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "CREATE TRIGGER count_uses AFTER INSERT ON prescriptions FOR EACH ROW " "UPDATE drugs SET use_count = (SELECT COUNT(*) FROM prescriptions WHERE drug_id = NEW.drug_id) WHERE id = NEW.drug_id",
    "INSERT INTO prescriptions VALUES (1, 2, 1), (2, 2, 1), (3, 2, 1)",
)
laptop = Node("laptop", server) if IS_CONTROL else create_north_laptop(server)
try_statement(laptop, "INSERT INTO prescriptions VALUES (4, 1, 1)")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT use_count FROM drugs", server.run_query("SELECT COUNT(*) FROM prescriptions"))
