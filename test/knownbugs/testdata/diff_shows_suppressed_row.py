#!/usr/bin/env python3
"""`diff` must list the rows that the table gained and lost.

A deletion suppresses the row under the key that it got concurrently, but `diff` reports that row as inserted.
CASE_CONTROL=1 omits the deletion.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, dose INT)", "INSERT INTO patients VALUES (1, 10)")
if os.environ.get("CASE_CONTROL") != "1":
    server.run_query("DELETE FROM patients WHERE id = 1")
first_commit = server.commit_statements("INSERT INTO patients VALUES (5, 50)")
laptop.run_query("UPDATE patients SET id = 2 WHERE id = 1")
sync_nodes(laptop, server)
has_row = server.get_value("SELECT COUNT(*) FROM patients WHERE id = 2") == "1"
output = server.run_command("diff", first_commit).stdout
report_result(("insert patients [2]" in output) == has_row, f"an insertion of row 2 only if has_row={has_row}", repr(output))
