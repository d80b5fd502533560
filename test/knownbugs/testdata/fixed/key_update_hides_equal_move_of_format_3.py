"""Under format 3, two nodes give a patient the key 5. The upgraded server then changes it to 7, before the laptop's update arrives.
The keys must be in a conflict that a resolution closes, and a key update that has seen both must open none."""

from harness import report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cy')")
laptop = VersionedNode("laptop", server, True)
for node in (server, laptop):
    node.run_query("UPDATE patients SET id = 6 WHERE id = 2")
sync_nodes(laptop, server)
for node in (server, laptop):
    node.commit_statements("UPDATE patients SET id = 5 WHERE id = 1", "UPDATE patients SET id = 4 WHERE id = 3")
    node.upgrade_release()
server.commit_statements("UPDATE patients SET id = 7 WHERE id = 5", "UPDATE patients SET id = 8 WHERE id = 6", "UPDATE patients SET id = 9 WHERE id = 4")
sync_nodes(laptop, server)
conflicts = server.run_query("SELECT kind, row_key FROM mesh_conflicts ORDER BY row_key")
for (conflict_id,) in server.run_query("SELECT id FROM mesh_conflicts"):
    server.run_query(f"CALL mesh_resolve('{conflict_id}', 'keep')")
server.run_query(f"CALL mesh_revert('{server.commit_statements('UPDATE patients SET id = id + 10')}')")
sync_nodes(laptop, server)
actual = [conflicts, laptop.run_query("SELECT id FROM patients ORDER BY id"), laptop.run_query("SELECT kind FROM mesh_conflicts")]
expected = [[["update", "[7]"], ["update", "[9]"]], [["7"], ["8"], ["9"]], []]
report_result(actual == expected, expected, actual)
