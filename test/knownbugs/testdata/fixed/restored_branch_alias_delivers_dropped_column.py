"""A word in a restored branch's new view delivers a dropped column and table that the view does not use.

The lost copy dropped patients.score (NOT NULL) and the table `name`. The view has the alias `score`, and reads the column `name`.
After the merge, ordinary inserts fail on every node, and the dropped table shows its rows. CASE_CONTROL=1 uses neither word.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import count_conflicts, get_error_code

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
laptop.commit_statements(
    "CALL mesh_branch('study')",
    "USE `main@study`",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "ALTER TABLE patients ADD score INT NOT NULL",
    "CREATE TABLE name (id INT PRIMARY KEY)",
    "INSERT INTO name VALUES (1)",
)
run_checked(laptop, "backup", laptop.directory + ".backup")
laptop.commit_statements("ALTER TABLE patients DROP score", "DROP TABLE name", "USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, laptop.directory + ".backup")
sync_checked(laptop, clinic)
restart_node(laptop)
select_list = "id, 1 AS points" if IS_CONTROL else "name, 1 AS score"
laptop.commit_statements("USE `main@study`", f"CREATE VIEW report AS SELECT {select_list} FROM patients", "USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
actual = [get_error_code(clinic, "INSERT INTO patients (id, name) VALUES (2, 'Bob')"), get_error_code(clinic, "SELECT * FROM name"), count_conflicts(clinic)]
expected = [None, 1146, 0]
report_result(actual == expected, expected, actual)
