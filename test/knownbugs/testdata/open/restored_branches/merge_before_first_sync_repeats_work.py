"""A branch sets a phone, is backed up, corrects the phone, and is merged. The restored node accepts its loss and merges the branch before its first sync.
The first phone, which the branch had replaced, is then shown in a conflict with the correction. The control syncs before that merge.
"""

import shutil

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))", "INSERT INTO patients VALUES (1, 'base')")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "UPDATE patients SET phone = 'first'")
backup_directory = laptop.directory + ".backup"
laptop.run_command("backup", backup_directory).check_returncode()
laptop.commit_statements("UPDATE patients SET phone = 'corrected'", "USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
laptop.stop_process()
shutil.rmtree(laptop.directory)
shutil.move(backup_directory, laptop.directory)
laptop.run_command("accept-loss").check_returncode()
laptop.start_process()
if IS_CONTROL:
    sync_nodes(clinic, laptop)
laptop.run_query("CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
actual = clinic.run_query("SELECT phone, (SELECT COUNT(*) FROM mesh_conflicts) FROM patients")
report_result(actual == [["corrected", "0"]], [["corrected", "0"]], actual)
