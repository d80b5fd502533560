#!/usr/bin/env python3
# A branch gives a SET NULL child another key, and then deletes its parent. After the merge, `restore` returns the parent and leaves the child
# detached, with no conflict. The control runs the statements on the node.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(
    2,
    "CREATE TABLE doctors (id INT PRIMARY KEY, note INT)",
    "CREATE TABLE visits (id INT PRIMARY KEY, doctor INT, FOREIGN KEY (doctor) REFERENCES doctors (id) ON DELETE SET NULL)",
    "INSERT INTO doctors VALUES (1, 0)",
    "INSERT INTO visits VALUES (7, 1)",
)
server.commit_statements(
    "CALL mesh_branch('cleanup')",
    "USE main" if IS_CONTROL else "USE `main@cleanup`",
    "UPDATE visits SET id = 8",
    "DELETE FROM doctors",
    "USE main",
    "CALL mesh_merge('cleanup')",
)
laptop.run_query("UPDATE doctors SET note = 1")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
assert_rows_or_conflict(server, "SELECT id, doctor FROM visits", [["8", "1"]])
