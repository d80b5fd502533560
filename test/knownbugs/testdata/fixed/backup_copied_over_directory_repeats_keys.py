"""A restored directory claims new ranges of INT keys, so disconnected nodes generate distinct keys (docs/reference/sql.md, Keys).

1. A clinic takes a backup, registers 100 patients, and syncs.
2. Its store is lost. The operator copies the backup's files into the data directory, as for a mount point, and runs `meshdb accept-loss` before the start.
3. The clinic registers another patient, and syncs.

That patient gets the key of an earlier one, and the two become one row. The file `instance` has stayed, and no Loss began that would abandon the ranges.
CASE_CONTROL=1 removes the whole directory first.
"""

import os
import shutil

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

PATIENT_COUNT = 100

hub, clinic = create_cluster(2, "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20))")
clinic.run_query("INSERT INTO patients (name) VALUES ('before the backup')")
backup_directory = clinic.directory + ".backup"
if (result := clinic.run_command("backup", backup_directory)).returncode:
    raise RuntimeError(result.stderr)
for index in range(PATIENT_COUNT):
    clinic.run_query(f"INSERT INTO patients (name) VALUES ('patient {index}')")
sync_nodes(hub, clinic)
clinic.stop_process()
shutil.rmtree(clinic.directory if IS_CONTROL else os.path.join(clinic.directory, "store"))
shutil.copytree(backup_directory, clinic.directory, dirs_exist_ok=True)
if (result := clinic.run_command("accept-loss")).returncode:
    raise RuntimeError(result.stderr)
clinic.start_process()
clinic.run_query("INSERT INTO patients (name) VALUES ('after the restore')")
sync_nodes(hub, clinic)
row_count, conflict_count = int(hub.get_value("SELECT COUNT(*) FROM patients")), int(hub.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(row_count == PATIENT_COUNT + 2, f"row_count={PATIENT_COUNT + 2}", f"row_count={row_count} with conflict_count={conflict_count}")
