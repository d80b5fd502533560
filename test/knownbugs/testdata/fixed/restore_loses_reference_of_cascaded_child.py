"""`restore` must return the rows that a deletion cascaded to, and the references that it set to NULL (conflicts.md, "What `restore` returns").

A prescription refers to its patient ON DELETE CASCADE, and to its visit ON DELETE SET NULL. One node deletes the patient while another edits her.
`restore` returns all three rows, but the prescription has lost its visit, and no conflict is open.
The case has several such tables, because the fault needs the visit's cascade to run first. The control declares ON DELETE CASCADE for the visit too.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

visit_action, child_tables = "CASCADE" if IS_CONTROL else "SET NULL", ("prescriptions", "referrals", "invoices", "rx", "lab_results")
a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)",
    *[
        f"CREATE TABLE {table} (id INT PRIMARY KEY, visit_id INT, patient_id INT, FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE {visit_action}, "
        "FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)"
        for table in child_tables
    ],
    "INSERT INTO patients VALUES (1, '111')",
    "INSERT INTO visits VALUES (10, 1)",
    *[f"INSERT INTO {table} VALUES (100, 10, 1)" for table in child_tables],
)
a.run_query("DELETE FROM patients WHERE id = 1")
b.run_query("UPDATE patients SET phone = '222' WHERE id = 1")
sync_nodes(a, b)
conflict_id = a.get_value("SELECT id FROM mesh_conflicts WHERE table_name = 'patients'")
a.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
visit_ids = {table: a.run_query(f"SELECT visit_id FROM {table}") for table in child_tables}
conflict_tables = [table for (table,) in a.run_query("SELECT table_name FROM mesh_conflicts")]
report_result(all(rows == [["10"]] or table in conflict_tables for table, rows in visit_ids.items()), "visit_id=10 or a conflict in each table", f"{visit_ids}, conflict_tables={conflict_tables}")
