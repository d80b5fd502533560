#!/usr/bin/env python3
# A branch copies a table into an existing one, drops it, and inserts a row that is no copy. After a deletion of that row, the revert of
# the merge is refused as if a copy had been deleted. dce91a5 reverts it. The control omits the deletion.
import os

from harness import SqlError, create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann', '11'), (2, 'Bob', '22')",
    "CREATE TABLE people LIKE patients",
    "INSERT INTO people VALUES (7, 'Gus', '77')",
)
node.commit_statements(
    "CALL mesh_branch('migration')",
    "USE `main@migration`",
    "INSERT INTO people SELECT * FROM patients",
    "DROP TABLE patients",
    "INSERT INTO people VALUES (8, 'Hal', '88')",
    "USE main",
)
merge = node.commit_statements("CALL mesh_merge('migration')")
if not IS_CONTROL:
    node.run_query("DELETE FROM people WHERE id = 8")
try:
    node.run_query(f"CALL mesh_revert('{merge}')")
    actual = node.run_query("SELECT name FROM patients ORDER BY id")
except SqlError as error:
    actual = error.args[1]
expected = [["Ann"], ["Bob"]]
report_result(actual == expected, expected, actual)
