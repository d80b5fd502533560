#!/usr/bin/env python3
# A branch edits a cell, retypes its column twice, which converts the value, and deletes the row. After the merge, `restore` shows the
# value from before the edit, with no conflict. The control runs the statements on the node.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', '11'), (2, 'Bob', '22')",
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "UPDATE patients SET phone = '007'",
    "ALTER TABLE patients MODIFY phone INT",
    "ALTER TABLE patients MODIFY phone VARCHAR(30)",
    "DELETE FROM patients WHERE id = 1",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE patients SET name = 'Anne' WHERE id = 1")
sync_nodes(server, laptop)
laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT phone FROM patients WHERE id = 1", [["7"]])
