"""Two nodes each add a `sum` column, after a visit and a restart, and recount. The total is 1 instead of 2, without a conflict.

The control declares the column in CREATE TABLE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import restart_node

COLUMN = "visit_count INT NOT NULL DEFAULT 0 COMMENT 'mesh:merge=sum'"
nodes = create_cluster(
    2,
    f"CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40){', ' + COLUMN if IS_CONTROL else ''})",
    "CREATE TABLE visits (id INT AUTO_INCREMENT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients (id, name) VALUES (1, 'Ada')",
)
for node in nodes:
    node.open_connection().run_query("INSERT INTO visits (patient_id) VALUES (1)")
    restart_node(node)
    if not IS_CONTROL:
        node.run_query(f"ALTER TABLE patients ADD {COLUMN}")
    node.run_query("UPDATE patients SET visit_count = (SELECT COUNT(*) FROM visits WHERE patient_id = patients.id)")
sync_nodes(*nodes)
assert_rows_or_conflict(nodes[0], "SELECT visit_count FROM patients", [["2"]])
