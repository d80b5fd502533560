"""A scoped node that becomes a full one, as scoped-sync.md describes, stays scoped in the roster, and can apply no bundle.

The node syncs, and joins under its name in an empty directory. Every bundle for it is then a scope's download, encrypted to its former key, also after
a bundle in the other direction. CASE_CONTROL=1 revokes the name before the second invitation, which the manual does not ask for.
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


server = Node("server")
server.commit_statements(*SCHEMA, *SCOPES)
scoped_node = ScopedNode("converted", server)
sync_nodes(scoped_node, server)
scoped_node.stop_process()
if IS_CONTROL:
    run_checked(server, "members revoke", "converted")
full_node = Node("converted", server, directory_name="converted-full")
server.run_query("INSERT INTO patients VALUES (2, 2, 'south name')")
path = os.path.join(harness.ROOT_DIRECTORY, "transfer.bundle")
run_checked(full_node, "bundle write", "server", path + "1")
run_checked(server, "bundle apply", path + "1")
run_checked(server, "bundle write", "converted", path + "2")
result = full_node.run_command("bundle apply", path + "2")
row_count = full_node.get_value("SELECT COUNT(*) FROM patients")
report_result(row_count == "1", "row_count=1 after the bundle", f"row_count={row_count}, stderr={result.stderr.strip()!r}")
