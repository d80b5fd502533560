"""Generated keys avoid collisions with outside rows (docs/concepts/scopes.md), and an interleaved key is above every key of its table (docs/reference/sql.md).

A table has the keys 1 to 3. Every writer then uses auto_increment_increment=10, with its own offset. The scoped laptop generates the key 2 of a south patient,
and the server shows the new patient's values on that row, in conflicts. The control uses a full laptop.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import Server, join_scoped_node, sync_with_peer
from queries import list_conflicts, try_statements

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, clinic INT, name VARCHAR(40))",
    "INSERT INTO patients VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 2, 'c')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
north = Node("north", server) if IS_CONTROL else join_scoped_node("north", server, "north")
try_statements(north, "SET auto_increment_increment = 10, auto_increment_offset = 2", "INSERT INTO patients (clinic, name) VALUES (1, 'new')")
sync_with_peer(server, north)
names, conflicts = server.run_query("SELECT name FROM patients WHERE id = 2"), list_conflicts(server)
report_result(names == [["b"]] and not conflicts, "names=[['b']] for id=2, and conflicts=[]", f"names={names}, conflicts={conflicts}")
