#!/usr/bin/env python3
"""A restored and synced branch inserts a child of its own parent row, which it deleted after the backup. The server has another row with that key.

The child must be in a conflict, but belongs to the server's row. CASE_CONTROL=1 also merges before the backup, so that the node holds the first row.
"""

import os
import shutil

from harness import Node, assert_rows_or_conflict, create_cluster, sync_nodes

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def run_checked(node: Node, *command: str) -> None:
    """Run command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")


server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, allergy TEXT)")
laptop.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))")
laptop.commit_statements("CALL mesh_branch('work')", "USE `main@work`", "INSERT INTO patients VALUES (5, 'Ann', 'none')")
if IS_CONTROL:
    run_checked(laptop, "merge", "work")
run_checked(laptop, "backup", laptop.directory + "-backup")
laptop.commit_statements("DELETE FROM patients WHERE id = 5", "INSERT INTO patients VALUES (4, 'Eve', 'none')")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
server.run_query("INSERT INTO patients VALUES (5, 'Bob', 'none')")
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
sync_nodes(laptop, server)
run_checked(laptop, "sql", "--branch", "work", "INSERT INTO visits SELECT 1, id FROM patients WHERE name = 'Ann'")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT name FROM visits JOIN patients ON patients.id = patient_id", [["Ann"]])
