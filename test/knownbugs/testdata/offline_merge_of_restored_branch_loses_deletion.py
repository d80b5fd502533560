#!/usr/bin/env python3
"""A restored branch deletes a row that was merged after the backup, and merges before its first sync.

After the sync and another merge, the row must be deleted or in a conflict, but is shown. CASE_CONTROL=1 syncs before the deletion.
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
laptop.commit_statements("CALL mesh_branch('work')", "USE `main@work`", "INSERT INTO patients VALUES (5, 'Ann', 'none')")
run_checked(laptop, "backup", laptop.directory + "-backup")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
if IS_CONTROL:
    sync_nodes(laptop, server)
else:
    run_checked(laptop, "accept-loss")
run_checked(laptop, "sql", "--branch", "work", "DELETE FROM patients WHERE id = 5")
run_checked(laptop, "sql", "--branch", "work", "INSERT INTO patients VALUES (6, 'Bob', 'none')")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT name FROM patients", [["Bob"]])
