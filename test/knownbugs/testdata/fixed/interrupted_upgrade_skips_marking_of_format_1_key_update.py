"""A deleted row returns without a conflict if a laptop of format 1 is killed while its upgrade rebuilds the indexes.

The laptop has an unsent key update, and the upgraded server has deleted that row. The upgrade must mark the key update, so that the two are a `delete` conflict.
The store has the new format version before the rebuild.
MESHDB_FORMAT_1 is the path of release b727b5d. The control lets the first start finish.
"""

import os
import subprocess

import harness
from harness import IS_CONTROL, Node, assert_rows_or_conflict, sync_nodes

current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_1"]
server = Node("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "CREATE TABLE visits (id INT PRIMARY KEY, day INT, KEY (day))",
)
server.insert_rows("visits:id,day", 100000, lambda row_id: f"{row_id},{row_id % 365}")
laptop = Node("laptop", server)
laptop.run_query("UPDATE patients SET id = 5 WHERE id = 1")
server.stop_process()
laptop.stop_process()
harness.BINARY = current_binary
server.start_process()
server.run_query("DELETE FROM patients WHERE id = 1")
with subprocess.Popen([current_binary, "status", "--data", laptop.directory], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as upgrade:
    for line in upgrade.stderr:
        if "rebuilding indexes" in line and not IS_CONTROL:
            upgrade.kill()
if (upgrade.returncode == 0) != IS_CONTROL:
    raise RuntimeError(f"the first command exited with status {upgrade.returncode}")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT * FROM patients", [])
