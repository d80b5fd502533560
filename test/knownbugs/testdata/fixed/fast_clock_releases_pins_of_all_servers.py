"""A server that starts once with a fast clock releases every pin of the cluster, for good ("Setting the clock forward expires nothing").

Server a pins a patient for 30 days. Server b runs for a moment with its clock 31 days ahead, and then with the right time.
The laptop's next sync evicts the patient, seconds after the pin. CASE_CONTROL=1 leaves the clock right.
"""

import os
import time

import harness
from harness import IS_CONTROL, Node, report_result, sync_nodes

SCHEMA = (
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
SCOPES = ("CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")


def run_checked(node: Node, command: str, *arguments: str) -> str:
    result = node.run_command(command, *arguments)
    if result.returncode:
        raise RuntimeError(f"{command} on {node.name} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


class ScopedNode(Node):
    """A node that is invited with --scope north."""

    def __init__(self, name: str, inviter: Node) -> None:
        self.name, self.flags, self.rss_limit_mb, self.process, self.peak_rss_mb = name, [], 2000, None, 0
        self.directory = os.path.join(harness.ROOT_DIRECTORY, name)
        harness.NODES.append(self)
        run_checked(self, "join", "--invite", run_checked(inviter, "invite", "--name", name, "--scope", "north").strip(), "--peer", inviter.sync_address)
        self.start_process()


def start_server(node: Node, *flags: str) -> None:
    """Restart node with --advertise."""
    address = f"127.0.0.1:{harness.find_free_port()}"
    node.stop_process()
    node.start_process("--sync-listen", address, "--advertise", address, *flags)
    node.sync_address = address


server_a = Node("a")
server_a.commit_statements(*SCHEMA, *SCOPES, "INSERT INTO patients VALUES (2, 2, 'pinned name')")
server_b = Node("b", server_a)
laptop = ScopedNode("laptop", server_a)
run_checked(server_a, "scope pin", "north", "patients", "id", "2")
sync_nodes(laptop, server_a, server_b)
expected = laptop.run_query("SELECT * FROM patients")
assert expected, "the pin delivered no row"
start_server(server_b, "--clock-offset", "0s" if IS_CONTROL else "31d")
time.sleep(2)
start_server(server_b)
sync_nodes(server_b, server_a, laptop)
actual = laptop.run_query("SELECT * FROM patients")
report_result(actual == expected, f"patients={expected}", actual)
