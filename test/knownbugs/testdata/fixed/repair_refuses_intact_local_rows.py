"""`repair` refuses only if the only copy of a write is destroyed.

The zeroed table file dates from the join, so it is older than each node-local row, and the server has all its data. CASE_CONTROL=1 leaves the local table empty.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_logged, sync_checked

server = Server("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40))", "CREATE TABLE drafts (id INT PRIMARY KEY) COMMENT 'mesh:local'", "INSERT INTO patients VALUES (1, 'a')")
laptop = Node("laptop", server)
earlier_paths: list[str] = sorted(glob.glob(laptop.directory + "/store/*.sst"))
if not IS_CONTROL:
    laptop.run_query("INSERT INTO drafts VALUES (1), (2)")
restart_node(laptop)
laptop.commit_statements("UPDATE patients SET name = 'later' WHERE id = 1")
sync_checked(laptop, server)
laptop.stop_process(9)
with open(earlier_paths[0], "r+b") as file:
    file.write(bytes(os.path.getsize(earlier_paths[0])))
exit_status: int = run_logged(laptop, "repair", "--peer", server.sync_address).returncode
report_result(exit_status == 0, "exit_status=0", f"{exit_status=}")
