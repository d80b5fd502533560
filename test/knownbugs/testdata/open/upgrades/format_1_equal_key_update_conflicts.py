"""Equal key updates under formats 1 and 3 must merge without a conflict.

MESHDB_FORMAT_1 is the path of release b727b5d. CASE_CONTROL=1 upgrades the laptop before its update.
"""

import os

import harness
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

is_control = IS_CONTROL
current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_1"]
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, age INT)", "INSERT INTO patients VALUES (1, 1)")
server.stop_process()
laptop.stop_process()
if is_control:
    harness.BINARY = current_binary
laptop.run_command("sql", "UPDATE patients SET id = 5").check_returncode()
harness.BINARY = current_binary
server.start_process()
server.run_query("UPDATE patients SET id = 5")
sync_nodes(laptop, server)
conflicts = server.run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(not conflicts, "no conflict", conflicts)
