"""A bulk resolution decides a collision whose inserts have children "only if that conflict was shown to this client" (conflicts.md).

Two servers insert patient 77, and Dana has a prescription in a `full_only` table. Nobody lists a conflict. `resolve --kind update keep` on a scoped
laptop discards Dana, gives Eve her insulin, and closes the prescription's conflict on the server. CASE_CONTROL=1 runs it on the server.
"""

from harness import IS_CONTROL, report_result
from nodes import Server, advance_clock, join_scoped_node, run_logged, sync_checked

a = Server("a")
a.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(40))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
    "CALL mesh_set_scope_table('prescriptions', 'full_only')",
)
b = Server("b", a)
laptop = join_scoped_node("laptop", a, "north")
a.commit_statements("INSERT INTO patients VALUES (77, 1, 'Dana')", "INSERT INTO prescriptions VALUES (1, 77, 'insulin')")
advance_clock()
b.run_query("INSERT INTO patients VALUES (77, 1, 'Eve')")
sync_checked(b, a)
sync_checked(laptop, a)
run_logged(a if IS_CONTROL else laptop, "resolve", "--kind", "update", "keep")
sync_checked(laptop, a)
conflict_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
rows = a.run_query("SELECT name, drug FROM patients JOIN prescriptions ON patient_id = patients.id")
report_result(conflict_count > 0, "an open conflict on the server", f"{conflict_count=}, {rows=}")
