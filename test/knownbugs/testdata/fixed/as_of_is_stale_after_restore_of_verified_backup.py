"""AS OF a time "between the last write of a copied directory and its first start" must be an error (docs/concepts/past-and-changes.md).

The steps are those of "Backup and restore" in docs/operations/deployment.md: `backup`, `verify --data BACKUP`, and later a move of the backup to the
data directory's path. The dose becomes 10 after the backup, and the restored node regains that commit from its peer. AS OF a time at which the node
showed 10 then returns 5, because `verify` has counted as the copy's first start. The control does not verify the backup.
"""

import os
import shutil
import subprocess

from harness import BINARY, IS_CONTROL, SqlError, report_result
from nodes import Server, run_checked, sync_checked
from queries import try_statement

north = Server("north")
north.commit_statements("CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 5)")
south = Server("south", north)
backup_directory = north.directory + "-backup"
run_checked(north, "backup", backup_directory)
if not IS_CONTROL:
    subprocess.run([BINARY, "verify", "--data", backup_directory], check=True)
north.run_query("UPDATE prescriptions SET dose = 10")
sync_checked(north, south)
query = f"SELECT dose FROM prescriptions AS OF '{north.get_value('SELECT UTC_TIMESTAMP(6)')}'"
first_result = north.run_query(query)
north.stop_process()
shutil.rmtree(north.directory)
os.rename(backup_directory, north.directory)
north.start_process("--peer", south.sync_address)
second_result = try_statement(north, query)
print("present rows:", north.run_query("SELECT dose FROM prescriptions"))
report_result(isinstance(second_result, SqlError) or second_result == first_result, f"{first_result} again, or an error, for {query}", second_result)
