"""A restored branch creates a view of its scratch table. The merge delivers only the view, which fails on every node, without a conflict (H15).

CASE_CONTROL=1 omits the drop.
"""

import shutil

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes
from nodes import run_checked, sync_checked
from queries import count_conflicts, get_error_code, try_statement

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "CREATE TABLE scores (id INT PRIMARY KEY)", "INSERT INTO scores VALUES (1)", "INSERT INTO patients VALUES (1)")
backup_directory: str = laptop.directory + ".backup"
run_checked(laptop, "backup", backup_directory)
if not IS_CONTROL:
    laptop.run_query("DROP TABLE scores")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
laptop.stop_process()
shutil.rmtree(laptop.directory)
shutil.move(backup_directory, laptop.directory)
sync_checked(laptop, clinic)
laptop.start_process()
laptop.commit_statements("USE `main@study`", "CREATE VIEW report AS SELECT id FROM scores", "USE main")
is_refused: bool = get_error_code(laptop, "CALL mesh_merge('study')") is not None
rows: list[list[str]] | SqlError = try_statement(laptop, "SELECT id FROM report")
report_result(rows == [["1"]] or is_refused or count_conflicts(laptop) > 0, "[['1']], a refused merge or a conflict", rows)
