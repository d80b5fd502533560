"""Bundles work between a scoped node and a full one (scoped-sync.md).

Steps: a full laptop writes a bundle for a scoped one, which can refuse it and then asks for a bundle in the other direction.
"""

from harness import Node, print_line, report_result
from nodes import Server, join_scoped_node, send_bundle, sync_with_peer

clinic = Server("clinic")
clinic.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT)", "CALL mesh_set_scope_root('patients', 'clinic_id')", "CALL mesh_set_scope('north', '[1]')")
full, scoped = Node("full", clinic), join_scoped_node("scoped", clinic, "north")
sync_with_peer(clinic, full, scoped, full)
scoped.run_query("INSERT INTO patients VALUES (1, 1)")
full.run_query("INSERT INTO patients VALUES (2, 1)")
for sender, recipient in (full, scoped), (scoped, full), (full, scoped):
    print_line(send_bundle(sender, recipient).stderr)
rows = [node.run_query("SELECT id FROM patients ORDER BY id") for node in (full, scoped)]
report_result(rows == [[["1"], ["2"]]] * 2, "both rows on both nodes", rows)
