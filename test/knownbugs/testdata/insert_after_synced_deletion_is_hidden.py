#!/usr/bin/env python3
# The server deletes an east patient's visit. The laptop syncs, sees the deletion, and enters the visit again under its key.
# The next sync hides it in a delete conflict, though nothing was concurrent or outside the scope. The control is a full node.
from harness import Node, report_result, sync_nodes
from scoped_harness import IS_CONTROL, SCOPE_STATEMENTS, InvitedNode

server = Node("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, note VARCHAR(20), FOREIGN KEY (patient) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 1, 'Ann')",
    "INSERT INTO visits VALUES (10, 1, 'first')",
    *SCOPE_STATEMENTS,
)
laptop = Node("laptop", server) if IS_CONTROL else InvitedNode("laptop", server, "--scope", "east")
server.run_query("DELETE FROM visits")
sync_nodes(laptop, server)
laptop.run_query("INSERT INTO visits VALUES (10, 1, 'second')")
sync_nodes(laptop, server)
actual = server.run_query("SELECT note FROM visits")
report_result(actual == [["second"]], [["second"]], actual)
