"""The merge of a restored branch omits what a new view names, directly or through other objects, if the branch's lost copy had dropped that (H15).

It must deliver those, and no other dropped object. CASE_CONTROL=1 omits the drops.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import count_conflicts, get_error_code, try_statement

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements(
    "CALL mesh_branch('study')",
    "USE `main@study`",
    *(f"CREATE TABLE {name} (id INT PRIMARY KEY)" for name in ("scores", "score_log", "score")),
    "ALTER TABLE patients ADD weight INT",
    "CREATE FUNCTION double_value(n INT) RETURNS INT DETERMINISTIC RETURN 2 * n",
    "CREATE TRIGGER log_score BEFORE INSERT ON scores FOR EACH ROW INSERT INTO score_log VALUES (NEW.id)",
    "CREATE VIEW doubled AS SELECT double_value(id) AS id FROM scores",
    "INSERT INTO scores VALUES (1)",
    "INSERT INTO patients VALUES (1, 70)",
)
run_checked(laptop, "backup", laptop.directory + ".backup")
if not IS_CONTROL:
    laptop.commit_statements("DROP VIEW doubled", "DROP FUNCTION double_value", "DROP TABLE scores, score_log, score", "ALTER TABLE patients DROP weight")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, laptop.directory + ".backup")
sync_checked(laptop, clinic)
restart_node(laptop)
laptop.commit_statements("USE `main@study`", "CREATE VIEW report AS SELECT d.id, weight FROM doubled d, patients", "USE main", "CALL mesh_merge('study')")
laptop.commit_statements("USE `main@study`", "INSERT INTO scores VALUES (2)", "USE main", "CALL mesh_merge('study')", "CALL mesh_branch_refresh('study')")
sync_nodes(clinic, laptop)
try_statement(clinic, "INSERT INTO scores VALUES (3)")
result = (
    try_statement(clinic, "SELECT * FROM report ORDER BY id"),
    try_statement(clinic, "SELECT COUNT(*) FROM score_log"),
    get_error_code(clinic, "SELECT 1 FROM score"),
    count_conflicts(clinic),
)
expected = ([["2", "70"], ["4", "70"], ["6", "70"]], [["3"]], None if IS_CONTROL else 1146, 0)
report_result(result == expected, str(expected), result)
