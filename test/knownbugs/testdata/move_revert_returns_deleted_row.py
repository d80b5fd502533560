#!/usr/bin/env python3
# The revert of a merge that moved rows (INSERT ... SELECT into a new table, then DELETE from the old one) returns a row that
# was later deleted from the new table, and drops that table, with no conflict. With DROP TABLE in place of the DELETE it is
# refused.
import os

from harness import SqlError, assert_rows_or_conflict, create_cluster, report_result

REMOVAL = "DROP TABLE patients" if os.environ.get("CASE_CONTROL") == "1" else "DELETE FROM patients"
(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')")
node.commit_statements(
    "CALL mesh_branch('migration')",
    "USE `main@migration`",
    "CREATE TABLE people LIKE patients",
    "INSERT INTO people SELECT * FROM patients",
    REMOVAL,
    "USE main",
)
merge = node.commit_statements("CALL mesh_merge('migration')")
node.run_query("DELETE FROM people WHERE id = 1")
try:
    node.run_query(f"CALL mesh_revert('{merge}')")
except SqlError as error:
    report_result("deleted from its copy" in str(error), "a refusal that names the deletion", error)
assert_rows_or_conflict(node, "SELECT name FROM patients ORDER BY id", [["Bob"]])
