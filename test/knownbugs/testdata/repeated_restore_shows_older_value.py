#!/usr/bin/env python3
# After gc, one node restores a deleted row while another keeps the deletion. A second `restore` then shows the value from before the
# surviving edit, which is only in a conflict. The control omits gc.
import os

from harness import Node, create_cluster, report_result, sync_nodes


def resolve_deletion(node: Node, action: str) -> None:
    conflict_id = node.get_value("SELECT id FROM mesh_conflicts WHERE kind = 'delete'")
    node.run_query(f"CALL mesh_resolve('{conflict_id}', '{action}')")


server, laptop, tablet = create_cluster(
    3, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), phone VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann', 'old')"
)
laptop.run_query("UPDATE patients SET phone = 'new'")
sync_nodes(laptop, tablet)
if os.environ.get("CASE_CONTROL") != "1":
    tablet.run_command("gc", "--older-than", "0s").check_returncode()
server.run_query("DELETE FROM patients")
sync_nodes(server, tablet)
sync_nodes(laptop, tablet)
resolve_deletion(laptop, "restore")
sync_nodes(server, laptop)
resolve_deletion(tablet, "keep")
sync_nodes(server, tablet)
resolve_deletion(server, "restore")
phone = server.get_value("SELECT phone FROM patients")
report_result(phone == "new", "new", phone)
