#!/usr/bin/env python3
"""An edit of a deleted patient reaches the scope of the next patient with that key, if format 3 wrote both (Y7).

Under format 3, a server deletes clinic 2's patient and inserts one of clinic 1 under that key, while another node edits the first patient.
After the upgrade, clinic 1's laptop has that edit in an `update` conflict. CASE_CONTROL=1 writes the same history with the current release.
"""
import os
import re

import harness
from harness import Node, report_result, sync_nodes

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
SCHEMA = ("CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40))",
          "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))")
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
server.commit_statements(*SCHEMA, *(SCOPES if IS_CONTROL else ()), "INSERT INTO patients VALUES (2, 2, 'SOUTH name')")
other = Node("other", server)
server.commit_statements("DELETE FROM patients WHERE id = 2", "INSERT INTO patients VALUES (2, 1, 'north name')")
other.run_query("UPDATE patients SET name = 'SOUTH edit' WHERE id = 2")
sync_nodes(other, server)
harness.BINARY = current_binary
restart_node(server)
if not IS_CONTROL:
    server.commit_statements(*SCOPES)
laptop = ScopedNode("laptop", server)
south_values = sorted(set(re.findall("SOUTH [a-z]+", repr(laptop.run_query("SELECT * FROM patients")) + run_checked(laptop, "conflicts", "--json"))))
report_result(not south_values, "south_values=[] on the laptop of clinic 1", f"south_values={south_values}")
