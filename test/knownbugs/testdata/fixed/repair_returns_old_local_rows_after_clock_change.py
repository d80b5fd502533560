"""`repair` copies the last readable state of each node-local row, and lacks only what a damaged block held (local-tables.md).

Steps: a laptop whose clock is an hour fast writes node-local rows, and restarts with the right time. It then updates one row, deletes one
and inserts one under a deleted key. Its manifest is lost, and no block with rows is damaged. `repair --peer` undoes all three changes,
because it orders the states by a clock that a transaction without a commit does not store. CASE_CONTROL=1 leaves the clock right.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import run_logged

server = Node("server")
server.commit_statements("CREATE TABLE jobs (id INT PRIMARY KEY, state VARCHAR(20))", "CALL mesh_set_local('jobs')")
laptop = Node("laptop", server)
laptop.stop_process()
laptop.start_process("--clock-offset", "0s" if IS_CONTROL else "1h")
laptop.commit_statements("INSERT INTO jobs VALUES (1, 'pending'), (2, 'pending'), (3, 'pending')", "DELETE FROM jobs WHERE id = 3")
laptop.stop_process()
laptop.start_process()
laptop.commit_statements("UPDATE jobs SET state = 'done' WHERE id = 1", "DELETE FROM jobs WHERE id = 2", "INSERT INTO jobs VALUES (3, 'new')")
expected = laptop.run_query("SELECT * FROM jobs ORDER BY id")
laptop.stop_process()

for path in glob.glob(laptop.directory + "/store/*MANIFEST-*"):
    os.remove(path)
run_logged(laptop, "repair", "--peer", server.sync_address)
laptop.start_process()
actual = laptop.run_query("SELECT * FROM jobs ORDER BY id")
report_result(actual == expected, expected, actual)
