#!/usr/bin/env python3
# A server inserts a west patient with the explicit key MAX(id) + 1, which is in a laptop's AUTO_INCREMENT range. The laptop syncs.
# Its next generated key is the same, so the two patients become one row in conflicts. The control is a full node.
from harness import Node, report_result, sync_nodes
from scoped_harness import IS_CONTROL, SCOPE_STATEMENTS, InvitedNode

server = Node("server")
server.commit_statements(
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, clinic INT, name VARCHAR(20))",
    *SCOPE_STATEMENTS,
)
laptop = Node("laptop", server) if IS_CONTROL else InvitedNode("laptop", server, "--scope", "east")
laptop.run_query("INSERT INTO patients (clinic, name) VALUES (1, 'Ann')")
sync_nodes(laptop, server)
server.run_query("INSERT INTO patients SELECT MAX(id) + 1, 2, 'Cy' FROM patients")
sync_nodes(laptop, server)
laptop.run_query("INSERT INTO patients (clinic, name) VALUES (1, 'Bo')")
sync_nodes(laptop, server)
expected, actual = [["Ann"], ["Bo"], ["Cy"]], server.run_query("SELECT name FROM patients ORDER BY name")
report_result(actual == expected, expected, actual)
