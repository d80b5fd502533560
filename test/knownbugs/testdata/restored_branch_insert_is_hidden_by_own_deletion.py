#!/usr/bin/env python3
# A branch replaces a row, deletes the replacement, is backed up, inserts an unrelated row and merges. The restored and synced branch
# reuses the key. Its merge hides the new row in a delete conflict with the branch's own deletion. The control omits the REPLACE.
import os
import shutil

from harness import create_cluster, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "INSERT INTO patients VALUES (1, 'Ann')")
laptop.commit_statements("CALL mesh_branch('work')", "USE `main@work`")
if not IS_CONTROL:
    laptop.commit_statements("REPLACE INTO patients VALUES (1, 'Bob')")
laptop.commit_statements("DELETE FROM patients WHERE id = 1")
laptop.run_command("backup", laptop.directory + "-backup").check_returncode()
laptop.commit_statements("INSERT INTO patients VALUES (9, 'Dee')")
laptop.run_command("merge", "work").check_returncode()
sync_nodes(laptop, server)
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
sync_nodes(laptop, server)
laptop.run_command("sql", "--branch", "work", "INSERT INTO patients VALUES (1, 'Cyd')").check_returncode()
laptop.run_command("merge", "work").check_returncode()
sync_nodes(laptop, server)
actual = server.run_query("SELECT * FROM patients WHERE id = 1"), server.run_query("SELECT kind FROM mesh_conflicts")
expected = [["1", "Cyd"]], []
report_result(actual == expected, expected, actual)
