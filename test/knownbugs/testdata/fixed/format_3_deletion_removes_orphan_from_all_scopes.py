"""A deletion of format 3 records no owner, so the orphans and `delete` conflicts of its row are in no scope.

Under format 3, a patient is deleted while another node edits that patient and adds a visit. After the upgrade the server shows the visit and two conflicts.
The laptop of the patient's clinic has none of them. CASE_CONTROL=1 writes the same history with the current release, after the scopes are defined.
"""

import os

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


def restart_node(node: Node, *flags: str) -> None:
    node.stop_process()
    node.start_process(*flags)


current_binary = harness.BINARY
if not IS_CONTROL:
    harness.BINARY = os.environ["MESHDB_FORMAT_3"]
server = Node("server")
server.commit_statements(*SCHEMA, *(SCOPES if IS_CONTROL else ()), "INSERT INTO patients VALUES (1, 1, 'north name')")
other = Node("other", server)
server.run_query("DELETE FROM patients WHERE id = 1")
other.commit_statements("UPDATE patients SET name = 'north edit' WHERE id = 1", "INSERT INTO visits VALUES (10, 1, 'north note')")
sync_nodes(other, server)
harness.BINARY = current_binary
restart_node(server)
if not IS_CONTROL:
    server.commit_statements(*SCOPES)
laptop = ScopedNode("laptop", server)
expected, actual = ((node.run_query("SELECT * FROM visits"), node.run_query("SELECT kind, table_name FROM mesh_conflicts ORDER BY kind")) for node in (server, laptop))
report_result(actual == expected, f"(visits, conflicts)={expected}", actual)
