#!/usr/bin/env python3
"""Two patients that clinics inserted under one key in format 3 both reach each clinic's scope (Y7, N9).

Under format 3, two nodes insert patient 7, each with a visit. After the upgrade, a scope is defined for clinic 1. Its laptop shows the name and the visit of clinic 2's patient.
Nobody transferred, restored or resolved the row. CASE_CONTROL=1 writes the same history with the current release.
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
server.commit_statements(*SCHEMA, *(SCOPES if IS_CONTROL else ()))
other = Node("other", server)
server.commit_statements("INSERT INTO patients VALUES (7, 1, 'north name')", "INSERT INTO visits VALUES (70, 7, 'north note')")
other.commit_statements("INSERT INTO patients VALUES (7, 2, 'SOUTH name')", "INSERT INTO visits VALUES (71, 7, 'SOUTH note')")
sync_nodes(other, server)
harness.BINARY = current_binary
restart_node(server)
if not IS_CONTROL:
    server.commit_statements(*SCOPES)
laptop = ScopedNode("laptop", server)
text = repr([laptop.run_query("SELECT * FROM patients"), laptop.run_query("SELECT * FROM visits")]) + run_checked(laptop, "conflicts", "--json")
south_values = sorted(set(re.findall("SOUTH [a-z]+", text)))
report_result(not south_values, "south_values=[] on the laptop of clinic 1", f"south_values={south_values}")
