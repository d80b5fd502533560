"""Contradictory schema changes are `schema` conflicts, and a foreign key never breaks silently.

Two migrations each drop a foreign key and add it again, as an ORM does. A server applies the first, and then the second. An offline laptop applies the
second, and then the first. Each node has the foreign key at its end. After a sync neither has it, no conflict is open, and a patient with a prescription can be
deleted. The control applies them in the same order.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, sync_nodes

FOREIGN_KEY = "CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id)"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, {FOREIGN_KEY})",
    "INSERT INTO patients VALUES (1)",
    "INSERT INTO prescriptions VALUES (1, 1)",
)
actions = ["ON UPDATE CASCADE", "ON DELETE CASCADE"]
for node, node_actions in ((server, actions), (laptop, actions if IS_CONTROL else actions[::-1])):
    for action in node_actions:
        node.commit_statements("ALTER TABLE prescriptions DROP FOREIGN KEY owner", f"ALTER TABLE prescriptions ADD {FOREIGN_KEY} {action}")
sync_nodes(server, laptop)
try:
    server.run_query("DELETE FROM patients WHERE id = 1")
except SqlError:
    pass
assert_rows_or_conflict(server, "SELECT id FROM prescriptions WHERE patient_id NOT IN (SELECT id FROM patients)", [])
