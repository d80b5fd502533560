"""A deleted row returns without a conflict if `repair` is the first command of this release on an undamaged laptop of format 1.

The laptop has an unsent key update, and the upgraded server has deleted that row. The upgrade must mark the key update, so that the two are a `delete` conflict.
MESHDB_FORMAT_1 is the path of release b727b5d. The control runs `status` in place of `repair`.
"""

import os

import harness
from harness import IS_CONTROL, Node, assert_rows_or_conflict, sync_nodes
from nodes import run_checked

current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_1"]
server = Node("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
laptop = Node("laptop", server)
laptop.run_query("UPDATE patients SET id = 5 WHERE id = 1")
server.stop_process()
laptop.stop_process()
harness.BINARY = current_binary
server.start_process()
server.run_query("DELETE FROM patients WHERE id = 1")
run_checked(laptop, "status" if IS_CONTROL else "repair")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT * FROM patients", [])
