"""Two nodes give one UNIQUE chart number to different patients. Deleting one of them gives her prescription to the other, without a conflict.

The prescription's author saw only the deleted patient, and its foreign key has ON DELETE CASCADE. The control uses two chart numbers.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from queries import try_statement

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, chart INT UNIQUE, name VARCHAR(20))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, chart INT, FOREIGN KEY (chart) REFERENCES patients (chart) ON DELETE CASCADE)",
)
laptop.commit_statements("INSERT INTO patients VALUES (1, 7, 'Ann')", "INSERT INTO prescriptions VALUES (10, 7)")
server.run_query(f"INSERT INTO patients VALUES (2, {8 if IS_CONTROL else 7}, 'Bob')")
sync_nodes(server, laptop)
try_statement(server, "DELETE FROM patients WHERE id = 1")
assert_rows_or_conflict(server, "SELECT name FROM prescriptions JOIN patients USING (chart)", [])
