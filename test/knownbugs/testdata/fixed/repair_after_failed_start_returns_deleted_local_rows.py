"""repair.md, "Partial results": if a destroyed write can have deleted a readable node-local row, `repair` refuses without --allow-partial.

A laptop imports a large file, deletes a node-local row and crashes. Its write-ahead log, of about 4 KiB, is zeroed. After one failed start, as by
`meshdb status`, `repair` exits with status 0 and the deleted row is shown. CASE_CONTROL=1 omits that start.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_logged

server = Server("server")
server.commit_statements("CREATE TABLE drugs (id INT PRIMARY KEY, name TEXT)", "CREATE TABLE jobs (id INT PRIMARY KEY) COMMENT 'mesh:local'")
laptop = Node("laptop", server)
laptop.run_query("INSERT INTO jobs VALUES (1), (2)")
restart_node(laptop)
laptop.insert_rows("drugs:id,name", 50000, lambda key: f"{key},{'x' * 100}")
laptop.sync_with(server)
laptop.run_query("DELETE FROM jobs WHERE id = 1")
laptop.stop_process(9)
with open(max(glob.glob(laptop.directory + "/store/*.log")), "r+b") as file:
    file.write(bytes(os.path.getsize(file.name)))
if not IS_CONTROL:
    laptop.run_command("status")
result = run_logged(laptop, "repair", "--peer", server.sync_address)
if result.returncode:
    report_result("--allow-partial" in result.stderr, "a refusal that names --allow-partial", result.stderr)
laptop.start_process("--peer", server.sync_address)
rows = laptop.run_query("SELECT id FROM jobs")
report_result(rows == [["2"]], "a refusal, or rows=[['2']]", f"exit_status=0, {rows=}")
