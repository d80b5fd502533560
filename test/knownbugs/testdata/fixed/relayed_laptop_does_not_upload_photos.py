"""A laptop that syncs through another one closes its link to the server, and the relay forwards no lazy value.

The clinic's server is down, and a second server is in reach. The laptop's row arrives there, but its photo stays on the laptop, and reading it on the server fails.
Needs root, `unshare` and `ip`. CASE_CONTROL=1 uses a loopback --sync-listen, so that each laptop syncs with the server by itself.
"""

import os
import subprocess
import sys
import time
from collections.abc import Callable

import harness
from harness import IS_CONTROL, Node, SqlError, report_result, sync_nodes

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


def try_query(node: Node, statement: str) -> object:
    """Return the result of statement, or its SqlError."""
    try:
        return node.run_query(statement)
    except SqlError as error:
        return error


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


clinic = Node("clinic")
clinic.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
substitute = Node("substitute", clinic)
start_server(clinic)
start_server(substitute)
sync_nodes(substitute, clinic)
relay, laptop = Node("relay", clinic), Node("laptop", clinic)
clinic.stop_process()
for node in relay, laptop:
    restart_node(node, "--peer", clinic.sync_address, "--sync-listen", f"{'127.0.0.1' if IS_CONTROL else '0.0.0.0'}:{harness.find_free_port()}")
    time.sleep(3)
laptop.run_query("INSERT INTO photos VALUES (1, REPEAT('x', 50000))")
assert wait_until(lambda: substitute.run_query("SELECT id FROM photos"), 10), "the row did not arrive"
query = "SELECT MD5(image) FROM photos"
expected = laptop.run_query(query)
wait_until(lambda: try_query(substitute, query) == expected, 20)
actual = try_query(substitute, query)
report_result(actual == expected, f"{expected} on the server within 20 s", actual)
