"""A laptop that starts while its clinic's server is down, and is referred to another laptop, answers no SQL for as long as that link lasts.

The server's address drops packets, as a machine that is off does. The laptop syncs through the relay and reports `complete`, but refuses every statement.
Needs root, `unshare` and `ip`. CASE_CONTROL=1 uses a loopback --sync-listen, so that each laptop syncs with the substitute by itself.
"""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable

import harness
from harness import IS_CONTROL, Node, report_result, sync_nodes

# Relaying needs a wildcard --sync-listen, so the case runs in a network namespace that has only a loopback interface.
if "CASE_HAS_NETWORK_NAMESPACE" not in os.environ:
    sys.exit(
        subprocess.run(["unshare", "--net", "sh", "-c", 'ip link set lo up || exit 2; exec "$@"', "sh", sys.executable, *sys.argv], env={**os.environ, "CASE_HAS_NETWORK_NAMESPACE": "1"}).returncode
    )


def restart_node(node: Node, *flags: str) -> None:
    node.stop_process()
    node.start_process(*flags)


def start_server(node: Node, *flags: str) -> None:
    """Restart node with --advertise."""
    address = f"127.0.0.1:{harness.find_free_port()}"
    node.stop_process()
    node.start_process("--sync-listen", address, "--advertise", address, *flags)
    node.sync_address = address


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


clinic = Node("clinic")
clinic.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
substitute = Node("substitute", clinic)
start_server(substitute)
sync_nodes(substitute, clinic)
relay, laptop = Node("relay", clinic), Node("laptop", clinic)
clinic.stop_process()
laptop.stop_process()
# A listener with a full backlog drops each further SYN.
clinic_address = ("127.0.0.1", harness.find_free_port())
listener = socket.create_server(clinic_address, backlog=0)
queued_connection = socket.create_connection(clinic_address)
flags = ["--peer", f"127.0.0.1:{clinic_address[1]}", "--sync-listen", f"{'127.0.0.1' if IS_CONTROL else '0.0.0.0'}:0"]
restart_node(relay, *flags)
time.sleep(2)

with open(laptop.directory + ".log", "w") as log_file:
    laptop.process = subprocess.Popen(
        [harness.BINARY, "serve", "--data", laptop.directory, "--exit-on-stdin-close", *flags, *(f"--{name}-listen=127.0.0.1:{harness.find_free_port()}" for name in ("sql", "http"))],
        stdin=subprocess.PIPE,
        stderr=log_file,
    )
assert wait_until(lambda: "msg=serving" in laptop.read_log(), 20), laptop.read_log()
wait_until(lambda: laptop.run_command("sql", "SELECT * FROM visits", timeout=10).returncode == 0, 30)
result = laptop.run_command("sql", "INSERT INTO visits VALUES (1)", timeout=10)
report_result(result.returncode == 0, "exit_status=0 for an INSERT within 30 s of the start", f"exit_status={result.returncode}, stderr={result.stderr.strip()!r}")
