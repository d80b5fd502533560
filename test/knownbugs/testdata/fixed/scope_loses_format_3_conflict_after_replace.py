"""Format 3 replaced an allergy beside a concurrent edit, which a `delete` conflict holds. After the upgrade, the row is replaced again, and the patient's scope loses that conflict.

The server still lists it, and the digests differ. The control writes the history with the current release.
"""

from harness import IS_CONTROL, report_result, sync_nodes
from nodes import join_scoped_node
from queries import list_conflicts
from releases import VersionedNode

server = VersionedNode("server", is_format_3=not IS_CONTROL)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)",
    "CREATE TABLE allergies (patient_id INT, substance INT, note VARCHAR(20), PRIMARY KEY (patient_id, substance), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 1)",
    "INSERT INTO allergies VALUES (1, 1, 'mild')",
)
other = VersionedNode("other", server, is_format_3=not IS_CONTROL)
REPLACEMENT = "BEGIN", "DELETE FROM allergies WHERE patient_id = 1", "INSERT INTO allergies VALUES (1, 1, 'mild')", "COMMIT"
server.commit_statements(*REPLACEMENT)
other.run_query("UPDATE allergies SET note = 'severe'")
sync_nodes(other, server)
server.upgrade_release()
server.commit_statements("CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")
laptop = join_scoped_node("laptop", server, "north")
if len(list_conflicts(laptop)) != 1:
    raise RuntimeError(f"expected conflict_count=1 before the second replacement; got {list_conflicts(laptop)}")
server.commit_statements(*REPLACEMENT)
sync_nodes(laptop, server)
expected, actual = list_conflicts(server), list_conflicts(laptop)
report_result(actual == expected, f"the server's conflicts {expected} on the laptop", actual)
