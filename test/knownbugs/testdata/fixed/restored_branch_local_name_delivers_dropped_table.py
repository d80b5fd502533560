"""A restored branch's view or procedure returns a dropped table with its rows, because its own CTE or temporary table has that name (H15).

CASE_CONTROL=1 gives those other names.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import get_error_code

TABLES = ("notes", "scores")
clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "INSERT INTO patients VALUES (1)")
for table in TABLES:
    laptop.commit_statements(f"CREATE TABLE {table} (id INT PRIMARY KEY)", f"INSERT INTO {table} VALUES (1)")
run_checked(laptop, "backup", laptop.directory + ".backup")
laptop.commit_statements("DROP TABLE notes, scores", "USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, laptop.directory + ".backup")
sync_checked(laptop, clinic)
restart_node(laptop)
common_table, temporary_table = ("totals", "staging") if IS_CONTROL else TABLES
laptop.commit_statements(
    "USE `main@study`",
    f"CREATE VIEW report AS WITH a (n) AS (SELECT 1), {common_table} (n) AS (SELECT 2) SELECT n FROM {common_table}",
    f"CREATE PROCEDURE stage_rows() BEGIN CREATE TEMPORARY TABLE {temporary_table} (id INT PRIMARY KEY); INSERT INTO {temporary_table} VALUES (2); END",
    "USE main",
    "CALL mesh_merge('study')",
)
sync_nodes(clinic, laptop)
error_codes = [get_error_code(clinic, f"SELECT * FROM {table}") for table in TABLES]
report_result(error_codes == [1146, 1146], [1146, 1146], error_codes)
