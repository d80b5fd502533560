"""Under format 3, a server gives Ann the key 5 and edits her, while a laptop deletes her. After the upgrade both insert a patient under her old key.
Separating those two decides nothing about Ann, so a delete conflict must still hold her edit."""

import json

from harness import report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
laptop = VersionedNode("laptop", server, True)
server.commit_statements("UPDATE patients SET id = 5", "UPDATE patients SET name = 'Anna'")
laptop.run_query("DELETE FROM patients")
for node in (laptop, server):
    node.upgrade_release()
    node.run_query(f"INSERT INTO patients VALUES (1, '{node.name}')")
sync_nodes(laptop, server)
conflict_id, detail = server.run_query("SELECT id, detail FROM mesh_conflicts WHERE kind = 'update'")[0]
version_id = next(version["id"] for version in json.loads(detail)["versions"] if version["value"] == "laptop")
server.run_command("resolve", conflict_id, "separate", version_id, "9").check_returncode()
details = [detail for (detail,) in server.run_query("SELECT detail FROM mesh_conflicts WHERE kind = 'delete'")]
report_result(any("Anna" in detail for detail in details), "a delete conflict with Anna", details)
