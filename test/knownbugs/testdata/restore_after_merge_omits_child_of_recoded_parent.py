#!/usr/bin/env python3
# A branch changes a patient's referenced code, gives that patient a visit, and deletes the patient. After the merge, `restore` leaves the
# visit's reference NULL, with no conflict. The control runs the statements on the node.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, code INT UNIQUE, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 10, 'Ann'), (2, 20, 'Bob')",
    "CREATE TABLE visits (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES patients (code) ON DELETE SET NULL)",
    "INSERT INTO visits VALUES (7, 10)",
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "UPDATE patients SET code = 21 WHERE id = 2",
    "UPDATE visits SET code = 21",
    "DELETE FROM patients WHERE id = 2",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE patients SET name = 'Rob' WHERE id = 2")
sync_nodes(server, laptop)
laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT name FROM visits JOIN patients USING (code)", [["Rob"]])
