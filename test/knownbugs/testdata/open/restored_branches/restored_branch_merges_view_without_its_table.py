"""A restored branch creates a view of its scratch table. The merge omits that table, which its lost copy has dropped, so the view fails (H15).

CASE_CONTROL=1 omits the drop.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import count_conflicts, try_statement

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "CREATE TABLE scores (id INT PRIMARY KEY)", "INSERT INTO scores VALUES (1)", "INSERT INTO patients VALUES (1)")
backup_directory: str = laptop.directory + ".backup"
run_checked(laptop, "backup", backup_directory)
if not IS_CONTROL:
    laptop.run_query("DROP TABLE scores")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, backup_directory)
sync_checked(laptop, clinic)
restart_node(laptop)
laptop.commit_statements("USE `main@study`", "CREATE VIEW report AS SELECT id FROM scores", "USE main")
laptop.run_query("CALL mesh_merge('study')")
rows: list[list[str]] | SqlError = try_statement(laptop, "SELECT id FROM report")
report_result(rows == [["1"]] and count_conflicts(laptop) == 0, "[['1']] without a conflict", rows)
