#!/usr/bin/env python3
"""A restored branch must not merge again what was merged after the backup, also after two refreshes before the first sync.

CASE_CONTROL=1 refreshes once.
"""

import os
import shutil

from harness import Node, print_line, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"


def run_checked(node: Node, *command: str) -> str:
    """Return the output of command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")
    return result.stdout


server = Node("server")
server.commit_statements("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO doses VALUES (1, 1)")
laptop = Node("laptop", server)
run_checked(laptop, "branch create", "work")
laptop.commit_statements("UPDATE `main@work`.doses SET dose = 10", "INSERT INTO `main@work`.doses VALUES (2, 20)")
run_checked(laptop, "backup", laptop.directory + "-backup")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
server.commit_statements("UPDATE doses SET dose = 11 WHERE id = 1", "DELETE FROM doses WHERE id = 2")
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
run_checked(laptop, "accept-loss")
run_checked(laptop, "branch refresh", "work")
if not is_control:
    run_checked(laptop, "branch refresh", "work")
sync_nodes(laptop, server)
print_line(run_checked(laptop, "merge", "work"))
sync_nodes(laptop, server)
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(conflict_count == 0, "conflict_count=0", f"conflict_count={conflict_count}")
