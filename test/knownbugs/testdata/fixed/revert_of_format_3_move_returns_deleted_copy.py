"""Format 3 gives three patients other keys, deletes Ann, and replaces Bob. After the upgrade, the revert of that key update returns all three.
Ann and Bob must each be in a delete conflict, Cy in none, and no restore may show a patient twice."""

from harness import report_result
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cy')")
update_id = server.commit_statements("UPDATE patients SET id = id + 10")
server.commit_statements("DELETE FROM patients WHERE id < 13", "INSERT INTO patients VALUES (12, 'Di')")
server.upgrade_release()
server.run_query(f"CALL mesh_revert('{update_id}')")
QUERIES = ("SELECT GROUP_CONCAT(id, name ORDER BY id) FROM patients", "SELECT GROUP_CONCAT(kind, row_key ORDER BY row_key) FROM mesh_conflicts")
actual = [server.get_value(query) for query in QUERIES]
for (conflict_id,) in server.run_query("SELECT id FROM mesh_conflicts"):
    server.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
actual += [server.get_value(query) for query in QUERIES]
expected = ["1Ann,2Bob,3Cy,12Di", "delete[2],delete[11]", "1Ann,2Bob,3Cy,12Di", None]
report_result(actual == expected, expected, actual)
