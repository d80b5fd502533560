#!/usr/bin/env python3
# A branch corrects a phone number and later deletes the row, while the node edits another column. The merge keeps the row, but the
# correction is neither shown nor in the conflict, and `restore` shows the old number. The control makes the other edit on a laptop that
# syncs after the merge.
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
    "USE `main@cleanup`",
    "UPDATE patients SET phone = '99' WHERE id = 1",
    "DELETE FROM patients WHERE id = 1",
    "USE main",
)
(laptop if IS_CONTROL else server).run_query("UPDATE patients SET name = 'Anne' WHERE id = 1")
server.run_query("CALL mesh_merge('cleanup')")
sync_nodes(server, laptop)
laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(laptop, "SELECT phone FROM patients WHERE id = 1", [["99"]])
