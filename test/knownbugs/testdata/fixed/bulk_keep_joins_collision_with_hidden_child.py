"""A bulk resolution decides an unlisted collision whose only child is hidden in an open `delete` conflict (conflicts.md forbids it).

`keep` discards Dana, and `restore` then shows her insulin under Eve, without any conflict left. CASE_CONTROL=1 omits the deletion, and `keep` is refused.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import advance_clock, run_logged
from queries import count_conflicts

a, b, laptop = create_cluster(
    3,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(40), dose INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
a.commit_statements("INSERT INTO patients VALUES (77, 'Dana')", "INSERT INTO prescriptions VALUES (1, 77, 'insulin', 5)")
sync_nodes(a, laptop)
advance_clock()
b.run_query("INSERT INTO patients VALUES (77, 'Eve')")
laptop.run_query("UPDATE prescriptions SET dose = 6")
if not IS_CONTROL:
    a.run_query("DELETE FROM prescriptions")
sync_nodes(a, b, laptop)
run_logged(a, "resolve", "--kind", "update", "keep")
run_logged(a, "resolve", "--kind", "delete", "restore")
rows, conflict_count = a.run_query("SELECT name, drug FROM patients JOIN prescriptions ON patient_id = patients.id"), count_conflicts(a)
report_result(conflict_count > 0, "an open conflict", f"rows={rows}, conflict_count={conflict_count}")
