"""Format 3 gives an allergy another key while a laptop is away. After the upgrade both nodes save the patient's list, and the server's has a new
allergy under that key. It must stay shown, also after the collision of the other allergy is resolved."""

from harness import report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements("CREATE TABLE allergies (patient INT, allergen INT, note VARCHAR(20), PRIMARY KEY (patient, allergen))", "INSERT INTO allergies VALUES (1, 1, 'old')")
laptop = VersionedNode("laptop", server, True)
server.run_query("UPDATE allergies SET allergen = 3")
for node, rows in ((server, "(1, 1, 'server'), (1, 3, 'new')"), (laptop, "(1, 1, 'laptop')")):
    node.upgrade_release()
    node.commit_statements("BEGIN", "DELETE FROM allergies", f"INSERT INTO allergies VALUES {rows}", "COMMIT")
sync_nodes(laptop, server)
actual = [server.run_query("SELECT note FROM allergies WHERE allergen = 3")]
server.run_query(f"""CALL mesh_resolve('{server.get_value("SELECT id FROM mesh_conflicts WHERE kind = 'update'")}', 'keep')""")
actual.append(server.run_query("SELECT note FROM allergies WHERE allergen = 3"))
report_result(actual == [[["new"]]] * 2, [[["new"]]] * 2, actual)
