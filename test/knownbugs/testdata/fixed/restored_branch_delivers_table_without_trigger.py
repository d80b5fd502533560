"""A restored branch merges writes to its scratch table, which its lost copy has dropped, and which has a trigger (H15; deployment.md).

The merge must deliver both. CASE_CONTROL=1 omits the drop.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import count_conflicts

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements(
    "CALL mesh_branch('study')",
    "USE `main@study`",
    "CREATE TABLE doses (id INT PRIMARY KEY, dose INT)",
    "CREATE TRIGGER limit_dose BEFORE INSERT ON doses FOR EACH ROW SET NEW.dose = LEAST(NEW.dose, 10)",
    "INSERT INTO patients VALUES (1)",
)
backup_directory: str = laptop.directory + ".backup"
run_checked(laptop, "backup", backup_directory)
if not IS_CONTROL:
    laptop.run_query("DROP TABLE doses")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, backup_directory)
sync_checked(laptop, clinic)
restart_node(laptop)
try:
    laptop.commit_statements("USE `main@study`", "INSERT INTO doses VALUES (1, 99)", "USE main", "CALL mesh_merge('study')", "INSERT INTO doses VALUES (2, 99)")
except SqlError as error:
    report_result(False, "a merge", error)
rows: list[list[str]] = laptop.run_query("SELECT dose FROM doses ORDER BY id")
report_result(rows == [["10"], ["10"]] and count_conflicts(laptop) == 0, "[['10'], ['10']] without a conflict", rows)
