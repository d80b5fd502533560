"""Format 3 renumbers a patient while a laptop adds a visit. After the upgrade, a restore of the visit must not show the patient twice without a conflict that can delete one row."""

from harness import report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON UPDATE CASCADE)",
    "INSERT INTO patients VALUES (1, 'Ann')",
)
laptop = VersionedNode("laptop", server, True)
server.run_query("UPDATE patients SET id = 5")
laptop.run_query("INSERT INTO visits VALUES (1, 1)")
sync_nodes(laptop, server)
server.upgrade_release()
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
for (conflict_id,) in server.run_query("SELECT id FROM mesh_conflicts WHERE kind = 'delete' AND table_name = 'patients'"):
    server.commit_statements("UPDATE visits SET patient = 5", f"CALL mesh_resolve('{conflict_id}', 'delete')")
actual = [server.run_query(query) for query in ("SELECT id FROM patients", "SELECT patient FROM visits", "SELECT kind FROM mesh_conflicts")]
expected = [[["5"]], [["5"]], []]
report_result(actual == expected, expected, actual)
