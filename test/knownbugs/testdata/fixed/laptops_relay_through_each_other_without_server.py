"""Two laptops each sync through the other, and neither has a server, although one is in reach. Both report `complete`.

The clinic's server is down, and `second` syncs through `first`. The server returns briefly while `second` is paused, so only `first` takes a new fallback time.
Both fall back again, `second` sooner, and the substitute refers `first` to it. Their edits reach no server until the referral expires, after 5 minutes.
Needs root, `unshare` and `ip`. CASE_CONTROL=1 has the same pauses, but the clinic's server does not return.
"""

import os
import signal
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
start_server(clinic)
start_server(substitute)
sync_nodes(substitute, clinic)
first, second = Node("first", clinic), Node("second", clinic)
clinic.stop_process()
clinic_address = clinic.sync_address
for node in first, second:
    restart_node(node, "--peer", clinic_address, "--sync-listen", f"0.0.0.0:{harness.find_free_port()}")
    time.sleep(3)

second.process.send_signal(signal.SIGSTOP)
if not IS_CONTROL:
    clinic.start_process("--sync-listen", clinic_address, "--advertise", clinic_address)
time.sleep(2)
substitute.process.send_signal(signal.SIGSTOP)
clinic.stop_process(signal.SIGKILL)
# The substitute answers `second` before `first`.
for node, signal_number in (second, signal.SIGCONT), (first, signal.SIGSTOP), (substitute, signal.SIGCONT), (first, signal.SIGCONT):
    time.sleep(0.3)
    node.process.send_signal(signal_number)
time.sleep(3)

first.run_query("INSERT INTO visits VALUES (1)")
substitute.run_query("INSERT INTO visits VALUES (2)")
query = "SELECT COUNT(*) FROM visits"
wait_until(lambda: all(node.get_value(query) == "2" for node in (substitute, first, second)), 30)
row_counts = [node.get_value(query) for node in (substitute, first, second)]
states = [node.get_json("status")["sync"]["state"] for node in (first, second)]
report_result(row_counts == ["2"] * 3, "row_counts=['2', '2', '2'] within 30 s", f"row_counts={row_counts}, laptop states={states}")
