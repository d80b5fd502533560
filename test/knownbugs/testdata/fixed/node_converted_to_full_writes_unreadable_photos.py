"""Scoped laptops can never read the lazy values that a node writes after its change from scoped to full.

The node syncs, and joins under its name in an empty directory, as scoped-sync.md describes. The server holds its next photo, but refuses it to a laptop of that scope.
CASE_CONTROL=1 revokes the name before the second invitation, which the manual does not ask for.
"""

import os

import harness
from harness import IS_CONTROL, Node, SqlError, report_result, sync_nodes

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


server = Node("server")
start_server(server)
server.commit_statements(*SCHEMA, "ALTER TABLE patients ADD photo LONGBLOB", "CALL mesh_set_policy('patients', 'photo', 'lazy')", *SCOPES)
scoped_node = ScopedNode("converted", server)
sync_nodes(scoped_node, server)
scoped_node.stop_process()
if IS_CONTROL:
    run_checked(server, "members revoke", "converted")
full_node = Node("converted", server, directory_name="converted-full")
full_node.run_query("INSERT INTO patients VALUES (1, 1, 'north name', REPEAT('x', 50000))")
sync_nodes(full_node, server)
laptop = ScopedNode("laptop", server)
restart_node(laptop, "--peer", server.sync_address)
expected, actual = server.run_query("SELECT MD5(photo) FROM patients"), try_query(laptop, "SELECT MD5(photo) FROM patients")
report_result(actual == expected, expected, actual)
