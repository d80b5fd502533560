"""A row deleted after the upgrade must not return, without a conflict, through a late laptop's key update of format 1.

The server is upgraded first, as the instructions say, and deletes the row. The laptop, still on b727b5d, changes the row's key.
MESHDB_FORMAT_1 is the path of release b727b5d. CASE_CONTROL=1 upgrades the laptop before its update.
"""

import os

import harness
from harness import IS_CONTROL, Node, assert_rows_or_conflict, sync_nodes

is_control = IS_CONTROL


def run_checked(node: Node, *command: str) -> str:
    """Return the output of command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")
    return result.stdout


current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_1"]
server = Node("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
laptop = Node("laptop", server)
server.stop_process()
laptop.stop_process()
if is_control:
    harness.BINARY = current_binary
run_checked(laptop, "sql", "UPDATE patients SET id = 5 WHERE id = 1")
harness.BINARY = current_binary
server.start_process()
server.run_query("DELETE FROM patients WHERE id = 1")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT * FROM patients", [])
