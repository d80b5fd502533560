"""`repair` refuses only if the only copy of a write is destroyed.

The zeroed table file is older than the node-local rows, which one large transaction wrote without sequence numbers. CASE_CONTROL=1 writes two rows instead.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_logged, sync_checked

server = Server("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY)", "CREATE TABLE drafts (id INT PRIMARY KEY, body TEXT) COMMENT 'mesh:local'", "INSERT INTO patients VALUES (1)")
laptop = Node("laptop", server)
earlier_paths: list[str] = sorted(glob.glob(laptop.directory + "/store/*.sst"))
row_count: int = 2 if IS_CONTROL else 60000
laptop.run_query("INSERT INTO drafts VALUES " + ",".join(f"({index}, '{'x' * 100}')" for index in range(row_count)))
restart_node(laptop)
sync_checked(laptop, server)
laptop.stop_process(9)
with open(earlier_paths[0], "r+b") as file:
    file.write(bytes(os.path.getsize(earlier_paths[0])))
exit_status: int = run_logged(laptop, "repair", "--peer", server.sync_address).returncode
report_result(exit_status == 0, "exit_status=0", f"{exit_status=}")
