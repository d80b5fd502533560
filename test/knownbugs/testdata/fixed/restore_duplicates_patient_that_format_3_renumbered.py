"""Format 3 renumbers a patient while a laptop adds a visit. After the upgrade, a restore of the visit must not show the patient twice. Its remedy must work."""

from harness import SqlError, report_result, sync_nodes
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
try:
    server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
except SqlError as error:
    if "would show it twice" not in error.args[1]:
        raise
    server.run_query("UPDATE visits SET patient = 5")
actual = [server.run_query(query) for query in ("SELECT id FROM patients", "SELECT patient FROM visits", "SELECT kind FROM mesh_conflicts")]
expected = [[["5"]], [["5"]], []]
report_result(actual == expected, expected, actual)
