#!/usr/bin/env python3
# One transaction moves a visit from Ann to Bob and deletes both, which sets the reference to NULL. `restore` of Ann gives her Bob's
# visit, with no conflict. The control commits each statement.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 1)",
)
if not IS_CONTROL:
    server.run_query("BEGIN")
server.commit_statements("UPDATE visits SET patient = 2", "DELETE FROM patients", "COMMIT")
laptop.run_query("UPDATE patients SET name = 'Anne' WHERE id = 1")
sync_nodes(server, laptop)
laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT patient FROM visits", [[None]])
