"""A server collects every photo from a connected writer (docs/concepts/lazy-values.md), and sync resumes after a fault has ended.

A laptop is out of file descriptors (EMFILE, which strace injects) when its server requests a new photo. The server takes the refusal as final for that link.
Both nodes stay connected and healthy, but the photo stays only on the laptop until the link is made again. The control injects no error.
"""

import glob
import os
import subprocess
import time

from api import get_request
from harness import IS_CONTROL, Node, report_result
from nodes import create_dialable_server, restart_node, wait_until
from queries import PHOTOS_TABLE, compute_digest

server = create_dialable_server("server")
server.run_query(PHOTOS_TABLE)
laptop = Node("laptop", server)
restart_node(laptop, "--peer", server.sync_address)
server.stop_process()
photo = os.urandom(100_000)
laptop.run_query(f"INSERT INTO photos VALUES (1, 'wound', x'{photo.hex()}')")
(path,) = glob.glob(f"{laptop.directory}/values/{compute_digest(photo)}*")
injection = [] if IS_CONTROL else ["-e", "inject=openat:error=EMFILE"]
tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(laptop.process.pid), "-P", path, "-e", "trace=openat", *injection], stderr=subprocess.PIPE, text=True)
if "attached" not in tracer.stderr.readline():
    raise RuntimeError("strace did not attach to the laptop's process")
server.start_process("--sync-listen", server.sync_address, "--advertise", server.sync_address)
has_row = wait_until(lambda: server.get_value("SELECT COUNT(*) FROM photos") == "1")
time.sleep(2)
tracer.terminate()
tracer.wait()
if not has_row:
    raise RuntimeError("the server has not received the row: timeout=20s")
is_confirmed = wait_until(lambda: get_request(laptop, "status")[1]["unconfirmed_value_count"] == 0, 40)
status = get_request(laptop, "status")[1]
report_result(
    is_confirmed, "unconfirmed_value_count=0 within 40 s of the fault", f"unconfirmed_value_count={status['unconfirmed_value_count']}, links={status['links']}, state={status['sync']['state']}"
)
