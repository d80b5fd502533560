#!/usr/bin/env python3
"""A key update on a restored branch must conflict with another key update of that row which a later merge delivered.

The row shows under both new keys, with no conflict. CASE_CONTROL=1 also merges the insert separately.
"""

import os
import shutil

import harness
from harness import Node, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"


def run_checked(node: Node, *command: str) -> str:
    """Return the output of command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")
    return result.stdout


server = Node("server")
server.run_query("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)")
laptop = Node("laptop", server)
run_checked(laptop, "branch create", "work")
laptop.run_query("INSERT INTO `main@work`.doses VALUES (5, 10)")
run_checked(laptop, "backup", laptop.directory + "-backup")
if is_control:
    run_checked(laptop, "merge", "work")
laptop.run_query("UPDATE `main@work`.doses SET id = 6")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
sync_nodes(laptop, server)
run_checked(laptop, "sql", "--branch", "work", "UPDATE doses SET id = 7 WHERE id = 5")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
harness.assert_rows_or_conflict(server, "SELECT * FROM doses", [["6", "10"]], [["7", "10"]])
