"""A scoped node writes a bundle for a full laptop from which it has never read one (scoped-sync.md)."""

from harness import Node, report_result
from nodes import Server, join_scoped_node, send_bundle, sync_with_peer

clinic = Server("clinic")
clinic.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT)", "CALL mesh_set_scope_root('patients', 'clinic_id')", "CALL mesh_set_scope('north', '[1]')")
earlier, scoped, later = Node("earlier", clinic), join_scoped_node("scoped", clinic, "north"), Node("later", clinic)
sync_with_peer(clinic, earlier, later, scoped, earlier, later)
scoped.run_query("INSERT INTO patients VALUES (1, 1)")
errors = [send_bundle(scoped, full).stderr for full in (earlier, later)]
rows = [full.run_query("SELECT id FROM patients") for full in (earlier, later)]
report_result(rows == [[["1"]]] * 2, "the row on both full laptops", (rows, errors))
