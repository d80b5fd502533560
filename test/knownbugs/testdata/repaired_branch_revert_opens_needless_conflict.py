#!/usr/bin/env python3
"""A branch inserts a key and reverts that, and its node inserts the same key. After a `repair` of the branch, the merge opens a conflict.

With CASE_CONTROL=1, the branch is not damaged.
"""

import glob
import os

from harness import create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)")
node.run_command("branch create", "work").check_returncode()
node.run_query("INSERT INTO patients VALUES (8, 'Ada')")
commit_id = node.commit_statements("USE `main@work`", "INSERT INTO patients VALUES (8, 'Bo')")
node.commit_statements(f"CALL mesh_revert('{commit_id}')", "INSERT INTO patients VALUES (9, 'Cy')")
node.stop_process()
if not os.environ.get("CASE_CONTROL"):
    for path in glob.glob(node.directory + "/branches/store-*/*MANIFEST-*"):
        os.remove(path)
node.run_command("repair").check_returncode()
node.start_process()
node.run_command("merge", "work").check_returncode()
conflicts = node.run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(not conflicts, "no conflict", f"{conflicts}, rows={node.run_query('SELECT * FROM patients')}")
