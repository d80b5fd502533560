#!/usr/bin/env python3
# A branch updates the key of a visit, and then deletes its patient, which cascades. After a refresh and the merge, `restore` of the
# patient returns that visit under neither key, with no conflict. The control runs the statements on the node.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', '11'), (2, 'Bob', '22')",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, dose INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)",
    "INSERT INTO visits VALUES (7, 1, 0), (8, 1, 0), (9, 2, 0)",
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "UPDATE visits SET id = 17 WHERE id = 7",
    "USE main",
    "CALL mesh_branch_refresh('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "DELETE FROM patients WHERE id = 1",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE patients SET name = 'Anne' WHERE id = 1")
sync_nodes(server, laptop)
laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT COUNT(*) FROM visits WHERE patient = 1", [["2"]])
