"""A restored branch cannot merge writes to its scratch table, which its lost copy has dropped, if that table has a trigger (H15; deployment.md).

The merge must deliver both. CASE_CONTROL=1 omits the drop.
"""

import shutil

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes
from nodes import run_checked, sync_checked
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
laptop.stop_process()
shutil.rmtree(laptop.directory)
shutil.move(backup_directory, laptop.directory)
sync_checked(laptop, clinic)
laptop.start_process()
try:
    laptop.commit_statements("USE `main@study`", "INSERT INTO doses VALUES (1, 99)", "USE main", "CALL mesh_merge('study')", "INSERT INTO doses VALUES (2, 99)")
except SqlError as error:
    report_result(False, "a merge", error)
rows: list[list[str]] = laptop.run_query("SELECT dose FROM doses ORDER BY id")
report_result(rows == [["10"], ["10"]] or count_conflicts(laptop) > 0, "[['10'], ['10']] or a conflict", rows)
