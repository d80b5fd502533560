"""Under format 3, a branch gives a patient another key, and is merged. After the upgrade it changes that key again. Neither its merges nor later reverts may open a conflict."""

from harness import report_result
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')", "CALL mesh_branch('plan')")
for key in (5, 7, 9):
    server.run_query(f"UPDATE `main@plan`.patients SET id = {key}")
    server.run_query("CALL mesh_merge('plan')")
    if key == 5:
        server.upgrade_release()
for statement in ("UPDATE patients SET id = 11", "DELETE FROM patients"):
    server.run_query(f"CALL mesh_revert('{server.commit_statements(statement)}')")
actual = [server.run_query("SELECT id FROM patients"), server.run_query("SELECT kind FROM mesh_conflicts")]
report_result(actual == [[["9"]], []], [[["9"]], []], actual)
