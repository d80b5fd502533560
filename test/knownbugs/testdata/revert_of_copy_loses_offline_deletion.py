#!/usr/bin/env python3
# A branch copies a table into one that an earlier commit created, and drops it. A laptop deletes a copy while the server reverts the
# merge. After the sync the deleted row is shown in the old table, with no conflict. In the control the branch creates the new table.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
node, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', '11'), (2, 'Bob', '22')",
    "SELECT 1" if IS_CONTROL else "CREATE TABLE people LIKE patients",
)
node.commit_statements(
    "CALL mesh_branch('migration')",
    "USE `main@migration`",
    "CREATE TABLE people LIKE patients" if IS_CONTROL else "SELECT 1",
    "INSERT INTO people SELECT * FROM patients",
    "DROP TABLE patients",
    "USE main",
)
merge = node.commit_statements("CALL mesh_merge('migration')")
sync_nodes(node, laptop)
laptop.run_query("DELETE FROM people WHERE id = 1")
node.run_query(f"CALL mesh_revert('{merge}')")
sync_nodes(node, laptop)
assert_rows_or_conflict(node, "SELECT name FROM patients ORDER BY id", [["Bob"]])
