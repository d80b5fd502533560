"""Readable node-local rows of a damaged write-ahead log must survive `repair` (local-tables.md).

Steps: a laptop inserts 60 rows with generated keys into a node-local table, and is killed. An earlier log record is damaged. The node opens
at the state before the damage, syncs, and answers SQL, since it lacks no commit. Its next 3 inserts get keys that the discarded records have
used, and `repair` keeps only the newer row of each key. CASE_CONTROL=1 runs `repair` before those inserts.
"""

import signal
import subprocess
import time

import harness
from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, find_free_port, report_result
from nodes import run_logged

server = Node("server")
server.commit_statements("CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, message VARCHAR(40))", "CALL mesh_set_local('outbox')")
laptop = Node("laptop", server)
laptop.commit_statements("INSERT INTO outbox (message) VALUES ('DAMAGED-RECORD')", *(f"INSERT INTO outbox (message) VALUES ('old {index}')" for index in range(60)))
laptop.stop_process(signal.SIGKILL)
zero_log_record(laptop, b"DAMAGED-RECORD")

if IS_CONTROL:
    run_logged(laptop, "repair", "--peer", server.sync_address)
# The node may refuse SQL, or these inserts, until the repair.
serving = subprocess.Popen(
    [
        harness.BINARY,
        "serve",
        "--data",
        laptop.directory,
        "--peer",
        server.sync_address,
        "--exit-on-stdin-close",
        *(f"--{name}-listen=127.0.0.1:{find_free_port()}" for name in ("sql", "http", "sync")),
    ],
    stdin=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
)
time.sleep(2)
deadline = time.monotonic() + 15
while laptop.run_command("sql", "SELECT 1").returncode and time.monotonic() < deadline:
    time.sleep(0.2)
acknowledged = [f"new {index}" for index in range(3) if laptop.run_command("sql", f"INSERT INTO outbox (message) VALUES ('new {index}')").returncode == 0]
serving.stdin.close()
serving.wait()
run_logged(laptop, "repair", "--peer", server.sync_address)
laptop.start_process()
messages = {message for (message,) in laptop.run_query("SELECT message FROM outbox")}
missing = [message for message in [f"old {index}" for index in range(60)] + acknowledged if message not in messages]
report_result(not missing, "missing=[]", f"missing={missing}")
