"""Under format 1, a server inserts a row at the key of a deleted row. An upgraded laptop's branch concurrently inserts another row there, and is merged.
The merge's row is shown and the server's is only in a conflict, although a direct write outranks a merge.

With CASE_CONTROL=1, each step runs on the tested binary. MESHDB_FORMAT_1 is a binary of b727b5d.
"""

import os

import harness
from harness import create_cluster, report_result, sync_nodes

tested_binary = harness.BINARY
if not os.environ.get("CASE_CONTROL"):
    harness.BINARY = os.environ["MESHDB_FORMAT_1"]
server, laptop = create_cluster(2, "CREATE TABLE beds (id INT PRIMARY KEY, patient VARCHAR(20))", "INSERT INTO beds VALUES (1, 'Ann')", "DELETE FROM beds")
server.run_query("INSERT INTO beds VALUES (1, 'on server')")
harness.BINARY = tested_binary
for node in (server, laptop):
    node.stop_process()
    node.start_process()
laptop.commit_statements("CALL mesh_branch('plan')", "INSERT INTO `main@plan`.beds VALUES (1, 'on branch')", "CALL mesh_merge('plan')")
sync_nodes(laptop, server)
patient = server.get_value("SELECT patient FROM beds")
report_result(patient == "on server", "on server", f"{patient}, conflict_count={server.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
