"""A bulk resolution decides a collision with children "only if that conflict was shown and the request has a preview token" (conflicts.md).

Nobody lists a conflict. `resolve --kind foreign_key keep` accepts the child of the undecided collision. `resolve --kind update keep` then finds no
uncertain child, discards Dana and leaves her prescription with Eve. CASE_CONTROL=1 omits the first command, and the second is refused.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import run_logged

a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
a.commit_statements("INSERT INTO patients VALUES (77, 'Dana')", "INSERT INTO prescriptions VALUES (1, 77, 'insulin')")
b.run_query("INSERT INTO patients VALUES (77, 'Eve')")
sync_nodes(a, b)
if not IS_CONTROL:
    run_logged(a, "resolve", "--kind", "foreign_key", "keep")
run_logged(a, "resolve", "--kind", "update", "keep")
conflict_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE kind = 'update'"))
rows = a.run_query("SELECT name, drug FROM patients JOIN prescriptions ON patient_id = patients.id")
report_result(conflict_count == 1, "an open collision", f"conflict_count={conflict_count}, rows={rows}")
