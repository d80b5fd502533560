"""A deleted row returns without a conflict if a laptop is upgraded by serving its backup of format 1, as on a new machine.

The laptop has an unsent key update, and the upgraded server has deleted that row.
MESHDB_FORMAT_1 is the path of release b727b5d. The control runs `verify` on the backup first.
"""

import os
import shutil

import harness
from harness import IS_CONTROL, Node, assert_rows_or_conflict, sync_nodes
from nodes import Server, restart_node, run_checked, start_without_sql

current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_1"]
server = Server("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
laptop = Node("laptop", server)
laptop.run_query("UPDATE patients SET id = 5 WHERE id = 1")
run_checked(laptop, "backup", laptop.directory + ".backup")
server.stop_process()
laptop.stop_process()
harness.BINARY = current_binary
server.start_process()
server.run_query("DELETE FROM patients WHERE id = 1")
shutil.rmtree(laptop.directory)
os.rename(laptop.directory + ".backup", laptop.directory)
if IS_CONTROL:
    run_checked(laptop, "verify")
start_without_sql(laptop)
sync_nodes(laptop, server)
restart_node(laptop)
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT * FROM patients", [])
