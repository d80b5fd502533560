"""After the upgrade, a refreshed branch of format 3 cannot delete a child of a parent whose key was ever updated (H14, H16, O10, O16).

The patient was renumbered before the branch was created, and the node does not write these rows afterwards. The branch deletes visit 1,
renumbers visit 2 and replaces visit 3. The merge keeps visit 1, shows visit 2 twice, and hides the new visit 3, in conflicts.
CASE_CONTROL=1 inserts the patient under the final key.
"""

from harness import IS_CONTROL, report_result
from releases import VersionedNode

node = VersionedNode("server", None, True)
node.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, fee INT, FOREIGN KEY (patient) REFERENCES patients (id))",
    f"INSERT INTO patients VALUES ({2 if IS_CONTROL else 1})",
    "UPDATE patients SET id = 2",
    "INSERT INTO visits VALUES (1, 2, 10), (2, 2, 20), (3, 2, 30)",
    "CALL mesh_branch('cleanup')",
    "USE `main@cleanup`",
    "DELETE FROM visits WHERE id = 1",
    "UPDATE visits SET id = 12 WHERE id = 2",
    "REPLACE INTO visits VALUES (3, 2, 33)",
    "USE main",
    "INSERT INTO patients VALUES (9)",
    "CALL mesh_branch_refresh('cleanup')",
)
node.upgrade_release()
node.run_query("CALL mesh_merge('cleanup')")
actual = [node.run_query("SELECT id, fee FROM visits ORDER BY id"), node.run_query("SELECT kind, row_key FROM mesh_conflicts")]
expected = [[["3", "33"], ["12", "20"]], []]
report_result(actual == expected, expected, actual)
