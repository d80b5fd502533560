"""After an upgrade from format 4, `verify` exits 1 and reports a photo as lost that the server never held, and that is intact on its writer.

The laptop's sync delivered the row before the photo, and the laptop is away while the server is upgraded. MESHDB_FORMAT_4 is the path of release 2acaf1fc.
The control runs this release from the start.
"""

import os

import harness
from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_logged, sync_checked
from queries import PHOTOS_TABLE

current_binary = harness.BINARY
harness.BINARY = current_binary if IS_CONTROL else os.environ["MESHDB_FORMAT_4"]
server = Server("server")
server.run_query(PHOTOS_TABLE)
laptop, other = Node("laptop", server), Node("other", server)
laptop.run_query("INSERT INTO photos VALUES (1, 'wound', REPEAT('x', 20000))")
sync_checked(laptop, other)
laptop.stop_process()
sync_checked(other, server, "--rows-only")
harness.BINARY = current_binary
restart_node(server)
result = run_logged(server, "verify")
report_result(result.returncode == 0, "exit_status=0 of verify", f"exit_status={result.returncode}")
