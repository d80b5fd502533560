"""A client copies patients in a way that the node cannot recognize, and a key is then reused. One node adds a foreign key to the copy while another
drops the old one. The new patient's visit must not join the earlier patient without a conflict. In the control, the drop has seen the addition.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, other = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(9))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, CONSTRAINT owner FOREIGN KEY (patient) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'Ada')",
    "CREATE TABLE people (number INT PRIMARY KEY, label VARCHAR(9), ward INT)",
    "INSERT INTO people VALUES (1, 'ADA', 0)",
    "DELETE FROM patients",
    "INSERT INTO patients VALUES (1, 'Bob')",
    "INSERT INTO visits VALUES (1, 1)",
)
server.run_query("ALTER TABLE visits ADD CONSTRAINT person FOREIGN KEY (patient) REFERENCES people (number)")
if IS_CONTROL:
    sync_nodes(server, other)
other.run_query("ALTER TABLE visits DROP FOREIGN KEY owner")
sync_nodes(server, other)
assert_rows_or_conflict(server, "SELECT label FROM visits JOIN people ON number = patient", [["BOB"]])
