"""Format 3 renumbers a patient, who is then deleted with her visit, while a laptop edits her name. After the upgrade, `restore` of the laptop's
edit shows the original. A conflict must hold the visit, and its `restore` must not show the patient twice without a conflict.
"""

from harness import report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON UPDATE CASCADE ON DELETE CASCADE)",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "INSERT INTO visits VALUES (1, 1)",
)
laptop = VersionedNode("laptop", server, True)
server.run_query("UPDATE patients SET id = 5")
server.upgrade_release()
laptop.upgrade_release()
server.run_query("DELETE FROM patients")
laptop.run_query("UPDATE patients SET name = 'Anne'")
sync_nodes(laptop, server)
actual = []
for table in ("patients", "visits"):
    for (conflict_id,) in server.run_query(f"SELECT id FROM mesh_conflicts WHERE table_name = '{table}'"):
        server.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
    actual.append([server.run_query(query) for query in ("SELECT id FROM patients", "SELECT patient FROM visits", "SELECT table_name, kind FROM mesh_conflicts")])
expected = [[[["1"]], [], [["visits", "delete"]]], [[["1"], ["5"]], [["5"]], [["patients", "delete"]]]]
report_result(actual == expected, expected, actual)
