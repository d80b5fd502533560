#!/usr/bin/env python3
"""An edit of a restored branch that is refreshed before its first sync must merge without a conflict.

The refresh holds it in one commit with work that was merged after the backup. CASE_CONTROL=1 edits the branch after the refresh.
"""

import os
import shutil

from harness import Node, report_result, sync_nodes


def run_checked(node: Node, *command: str) -> None:
    """Run command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")


server = Node("server")
server.commit_statements("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO doses VALUES (1, 1)")
laptop = Node("laptop", server)
run_checked(laptop, "branch create", "work")
laptop.run_query("INSERT INTO `main@work`.doses VALUES (2, 20), (3, 30)")
run_checked(laptop, "backup", laptop.directory + "-backup")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
run_checked(laptop, "accept-loss")
commands = [("sql", "--branch", "work", "UPDATE doses SET dose = 10 WHERE id = 1"), ("branch refresh", "work")]
for command in reversed(commands) if os.environ.get("CASE_CONTROL") else commands:
    run_checked(laptop, *command)
sync_nodes(laptop, server)
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(conflict_count == 0, "conflict_count=0", f"conflict_count={conflict_count}")
