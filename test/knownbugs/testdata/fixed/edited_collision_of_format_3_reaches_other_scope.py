"""Under format 3, two clinics insert patient 7, each with a visit, and each then corrects the name and assigns the clinic. After the upgrade, a laptop gets the other
clinic's visit. The control inserts the clinic, and omits the edits.
"""

from clinics import assert_no_south_value, create_north_laptop
from harness import IS_CONTROL, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", is_format_3=True)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
other = VersionedNode("other", server, is_format_3=True)
for node, clinic, prefix in ((server, 1, "north"), (other, 2, "SOUTH")):
    node.commit_statements(f"INSERT INTO patients VALUES (7, {clinic if IS_CONTROL else 0}, '{prefix} name')", f"INSERT INTO visits VALUES (7{clinic}, 7, '{prefix} note')")
    if not IS_CONTROL:
        node.run_query(f"UPDATE patients SET clinic = {clinic}, name = '{prefix} corrected'")
sync_nodes(other, server)
server.upgrade_release()
server.commit_statements("CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")
assert_no_south_value(create_north_laptop(server), "patients", "visits")
