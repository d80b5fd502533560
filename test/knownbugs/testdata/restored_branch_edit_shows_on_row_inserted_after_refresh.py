#!/usr/bin/env python3
"""A restored and synced branch edits a row that it had inserted, and whose key it reused after the backup and a refresh.

The edit must not be shown on the other row. CASE_CONTROL=1 omits the refresh.
"""

import os
import shutil

from harness import Node, create_cluster, report_result, sync_nodes

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def run_checked(node: Node, *command: str) -> None:
    """Run command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")


server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name TEXT, allergy TEXT)")
laptop.commit_statements("CALL mesh_branch('work')", "USE `main@work`", "INSERT INTO patients VALUES (5, 'Ann', 'none')")
run_checked(laptop, "backup", laptop.directory + "-backup")
laptop.commit_statements("DELETE FROM patients WHERE id = 5", "USE main")
if not IS_CONTROL:
    run_checked(laptop, "branch refresh", "work")
laptop.commit_statements("USE `main@work`", "INSERT INTO patients VALUES (5, 'Bob', 'none')")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
laptop.stop_process()
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + "-backup", laptop.directory)
sync_nodes(laptop, server)
run_checked(laptop, "sql", "--branch", "work", "UPDATE patients SET allergy = 'penicillin' WHERE name = 'Ann'")
run_checked(laptop, "merge", "work")
sync_nodes(laptop, server)
rows = server.run_query("SELECT name, allergy FROM patients")
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
is_correct = ["Bob", "none"] in rows and (["Ann", "penicillin"] in rows or conflict_count > 0)
report_result(is_correct, "allergy=penicillin on Ann or only in a conflict", f"{rows}, conflict_count={conflict_count}")
