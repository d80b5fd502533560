"""A branch of format 3 is merged after the upgrade. Its work meets rows whose keys format 3 has changed, on the node or on the branch.

Patient 1 is deleted on the branch and renumbered on the node, where her key passes to another patient. Patient 2 is renumbered on the branch, and edited and
deleted on the node. The branch deletes nurse 1, which detaches a visit, and a restore must attach it again.
"""

from harness import report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE nurses (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, nurse INT, FOREIGN KEY (nurse) REFERENCES nurses (id) ON DELETE SET NULL)",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
    "INSERT INTO nurses VALUES (1, 'Eve')",
    "INSERT INTO visits VALUES (1, 1)",
)
laptop = VersionedNode("laptop", server, True)
server.commit_statements("CALL mesh_branch('plan')", "USE `main@plan`", "DELETE FROM patients WHERE id = 1", "UPDATE patients SET id = 6 WHERE id = 2", "DELETE FROM nurses", "USE main")
server.commit_statements("UPDATE patients SET id = 5 WHERE id = 1", "INSERT INTO patients VALUES (1, 'Cy')", "UPDATE patients SET name = 'Rob' WHERE id = 2")
for node in (server, laptop):
    node.upgrade_release()
server.commit_statements("CALL mesh_branch_refresh('plan')", "DELETE FROM patients WHERE id = 2", "CALL mesh_merge('plan')")
laptop.run_query("UPDATE nurses SET name = 'Eva'")
sync_nodes(laptop, server)
for table, key, action in (("patients", 5, "delete"), ("nurses", 1, "restore")):
    conflict_id = server.get_value(f"SELECT id FROM mesh_conflicts WHERE table_name = '{table}' AND row_key = JSON_ARRAY({key})")
    server.run_query(f"CALL mesh_resolve('{conflict_id}', '{action}')")
actual = [server.run_query(query) for query in ("SELECT name FROM patients", "SELECT nurse FROM visits")]
expected = [[["Cy"]], [["1"]]]
report_result(actual == expected, expected, actual)
