#!/usr/bin/env python3
"""An application copies a table into an existing one on a branch, with plain inserts, converts most values, and drops the source.

The revert of that merge returns the original of a copy that was deleted afterwards, with no conflict. CASE_CONTROL=1 copies the values unchanged.
"""

import os

from harness import SqlError, assert_rows_or_conflict, create_cluster, report_result

copied_name = "Ann" if os.environ.get("CASE_CONTROL") == "1" else "ANN"
(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann')")
node.commit_statements("CREATE TABLE people (id INT PRIMARY KEY, name TEXT)", "CALL mesh_branch('work')", "USE `main@work`")
node.commit_statements(f"INSERT INTO people VALUES (1, '{copied_name}')", "DROP TABLE patients")
merge_id = node.commit_statements("USE main", "CALL mesh_merge('work')")
node.run_query("DELETE FROM people WHERE id = 1")
try:
    node.run_query(f"CALL mesh_revert('{merge_id}')")
except SqlError as error:
    report_result("deleted from its copy" in error.args[1], "a refusal that names the copy", error)
assert_rows_or_conflict(node, "SELECT name FROM patients", [])
