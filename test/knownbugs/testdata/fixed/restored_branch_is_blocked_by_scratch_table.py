"""A branch is backed up with a table, drops it, and is merged. The restored branch writes to that table, and must merge it with all its rows.

The control omits the drop.
"""

import shutil

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "CREATE TABLE scores (id INT PRIMARY KEY)", "INSERT INTO scores VALUES (1)", "INSERT INTO patients VALUES (1)")
backup_directory = laptop.directory + ".backup"
laptop.run_command("backup", backup_directory).check_returncode()
if not IS_CONTROL:
    laptop.run_query("DROP TABLE scores")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
laptop.stop_process()
shutil.rmtree(laptop.directory)
shutil.move(backup_directory, laptop.directory)
laptop.run_command("sync", "--peer", clinic.sync_address).check_returncode()
laptop.start_process()
try:
    laptop.commit_statements("USE `main@study`", "INSERT INTO scores VALUES (2)", "USE main", "CALL mesh_merge('study')")
    actual = laptop.run_query("SELECT id FROM scores UNION ALL SELECT id FROM mesh_conflicts")
except SqlError as error:
    actual = error.args[1]
report_result(actual == [["1"], ["2"]], [["1"], ["2"]], actual)
