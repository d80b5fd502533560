#!/usr/bin/env python3
"""The revert of a copy that renamed the columns and converted one must not return a row whose copy was deleted later.

CASE_CONTROL=1 copies the name without TRIM.
"""

import os

from harness import assert_rows_or_conflict, create_cluster, report_result

name = "name" if os.environ.get("CASE_CONTROL") == "1" else "TRIM(name)"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), born INT)",
    "INSERT INTO patients VALUES (1, 'Ann', 1950), (2, 'Bob', 1960)",
)
merge_id = node.commit_statements(
    "CALL mesh_branch('work')",
    "USE `main@work`",
    "CREATE TABLE persons (id INT PRIMARY KEY, full_name VARCHAR(20), birth_year INT)",
    f"INSERT INTO persons SELECT id, {name}, born FROM patients",
    "DROP TABLE patients",
    "USE main",
    "CALL mesh_merge('work')",
)
node.run_query("DELETE FROM persons WHERE id = 2")
result = node.run_command("revert", merge_id)
if result.returncode:
    report_result("deleted from its copy" in result.stderr, "a refusal", result.stderr)
assert_rows_or_conflict(node, "SELECT name FROM patients", [["Ann"]])
