"""scopes.md, "Which rows a scope holds": after two concurrent transfers, both clinics have the patient and the conflict.

Under format 3, two servers import the same row. After the upgrade, they transfer that patient concurrently, which also sets updated_at.
The north laptop gets neither the patient, nor the visit, nor the conflict. CASE_CONTROL=1 omits `ON UPDATE CURRENT_TIMESTAMP`.
"""

from clinics import create_north_laptop
from harness import IS_CONTROL, report_result, sync_nodes
from nodes import advance_clock
from queries import count_conflicts
from releases import VersionedNode

attribute = "" if IS_CONTROL else "ON UPDATE CURRENT_TIMESTAMP(6)"
server = VersionedNode("server", is_format_3=True)
server.commit_statements(
    f"CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40), updated_at DATETIME(6) {attribute})",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
other = VersionedNode("other", server, is_format_3=True)
for node in (server, other):
    node.run_query("INSERT INTO patients VALUES (7, 2, 'Ada', '2020-01-01')")
sync_nodes(other, server)
server.upgrade_release()
other.upgrade_release()
server.commit_statements("CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')", "INSERT INTO visits VALUES (70, 7)")
sync_nodes(other, server)
other.run_query("UPDATE patients SET clinic = 3")
advance_clock()
server.run_query("UPDATE patients SET clinic = 1")
sync_nodes(other, server)
laptop = create_north_laptop(server)
actual = (laptop.run_query("SELECT id FROM patients"), laptop.run_query("SELECT id FROM visits"), count_conflicts(laptop))
report_result(actual == ([["7"]], [["70"]], 1), "patient 7, visit 70 and conflict_count=1", f"{actual}; the server shows clinic={server.get_value('SELECT clinic FROM patients')}")
