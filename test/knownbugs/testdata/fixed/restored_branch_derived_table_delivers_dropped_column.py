"""A derived table with the alias of its base table delivers a dropped column that a restored branch's view does not use (H15).

The lost copy dropped patients.score (NOT NULL). After the merge, ordinary inserts fail on every node. CASE_CONTROL=1 gives the derived table another alias.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import count_conflicts, get_error_code

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "INSERT INTO patients VALUES (1)", "ALTER TABLE patients ADD score INT NOT NULL")
run_checked(laptop, "backup", laptop.directory + ".backup")
laptop.commit_statements("ALTER TABLE patients DROP score", "USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, laptop.directory + ".backup")
sync_checked(laptop, clinic)
restart_node(laptop)
alias = "totals" if IS_CONTROL else "p"
laptop.commit_statements("USE `main@study`", f"CREATE VIEW report AS SELECT score FROM (SELECT COUNT(*) AS score FROM patients p) {alias}", "USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
actual = [get_error_code(clinic, "INSERT INTO patients (id) VALUES (2)"), count_conflicts(clinic)]
report_result(actual == [None, 0], [None, 0], actual)
