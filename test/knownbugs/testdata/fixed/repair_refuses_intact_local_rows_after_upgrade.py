"""`repair` refuses only if the only copy of a write is destroyed.

The node-local rows date from format 4, and the damaged log record holds a commit that the server has. CASE_CONTROL=1 leaves the local table empty.
"""

import os

import harness
from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_logged, sync_checked

tested_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_4"]
server = Server("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name TEXT)", "CREATE TABLE drafts (id INT PRIMARY KEY) COMMENT 'mesh:local'", "INSERT INTO patients VALUES (1, 'a'), (2, 'b')")
laptop = Node("laptop", server)
if not IS_CONTROL:
    laptop.run_query("INSERT INTO drafts VALUES (1), (2)")
harness.BINARY = tested_binary
restart_node(server)
restart_node(laptop)
laptop.commit_statements("UPDATE patients SET name = 'damaged record' WHERE id = 1", "UPDATE patients SET name = 'later' WHERE id = 2")
sync_checked(laptop, server)
laptop.stop_process(9)
zero_log_record(laptop, b"damaged record")
exit_status: int = run_logged(laptop, "repair", "--peer", server.sync_address).returncode
report_result(exit_status == 0, "exit_status=0", f"{exit_status=}")
