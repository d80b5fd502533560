"""A branch of format 3 replaces two patients, which removes a visit. A refresh loses the deletion of its patient, whose key the node has swapped.
After the upgrade, the merge removes the visit and leaves that patient, without a conflict for either.

The branch also deletes the visit of a patient who kept her key, which opens no conflict.
"""

from harness import report_result, sync_nodes
from queries import get_conflict_id
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, code INT UNIQUE, name VARCHAR(20), dose INT)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (code) ON DELETE CASCADE ON UPDATE CASCADE)",
    "INSERT INTO patients VALUES (1, 1, 'Ann', 10), (2, 2, 'Bob', 20), (3, 3, 'Cy', 30)",
    "INSERT INTO visits VALUES (1, 1), (3, 3)",
)
laptop = VersionedNode("laptop", server, True)
server.commit_statements("CALL mesh_branch('plan')", "REPLACE INTO `main@plan`.patients VALUES (1, 2, 'Dee', 40)", "DELETE FROM `main@plan`.visits WHERE id = 3")
swap_id = laptop.commit_statements("BEGIN", "UPDATE patients SET id = id + 10 WHERE id < 3", "UPDATE patients SET id = 13 - id WHERE id > 10", "COMMIT")
edit_id = server.commit_statements("UPDATE patients SET dose = 11 WHERE id = 1")
sync_nodes(server, laptop)
resolution_id = server.commit_statements(f"CALL mesh_resolve('{get_conflict_id(server)}', 'delete')")
revert_id = server.get_value(f"CALL mesh_revert('{swap_id}', '{edit_id}')")
server.commit_statements("CALL mesh_branch_refresh('plan')", f"CALL mesh_revert('{resolution_id}', '{revert_id}')")
server.upgrade_release()
server.run_query("CALL mesh_merge('plan')")
queries = ("SELECT name FROM patients WHERE code = 1", "SELECT id FROM visits", "SELECT row_key FROM mesh_conflicts WHERE table_name = 'visits'")
actual = [server.run_query(query) for query in queries]
expected = [[["Ann"]], [["1"]], [["[1]"]]]
report_result(actual == expected, expected, actual)
