"""A bulk resolution decides an unlisted collision whose insert has a child, if that child refers to a UNIQUE column (conflicts.md forbids it).

checkBulkDecision looks for children of the shown values only. `keep` discards Dana, and a bulk `restore` of the missing parent then
gives her insulin to Eve, without any conflict left. CASE_CONTROL=1 refers to the primary key, and both commands are refused.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import advance_clock, run_logged
from queries import count_conflicts

column = "id" if IS_CONTROL else "chart"
a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40), chart INT UNIQUE)",
    f"CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT, drug VARCHAR(40), FOREIGN KEY (patient) REFERENCES patients ({column}) ON UPDATE CASCADE)",
)
a.commit_statements("INSERT INTO patients VALUES (77, 'Dana', 500)", f"INSERT INTO prescriptions SELECT 1, {column}, 'insulin' FROM patients")
advance_clock()
b.run_query("INSERT INTO patients VALUES (77, 'Eve', 600)")
sync_nodes(a, b)
run_logged(a, "resolve", "--kind", "update", "keep")
run_logged(a, "resolve", "--kind", "foreign_key", "restore")
collision_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE kind = 'update'"))
rows = a.run_query(f"SELECT name, drug FROM patients JOIN prescriptions ON patient = patients.{column}")
report_result(collision_count > 0, "an open collision", f"rows={rows}, conflict_count={count_conflicts(a)}")
