"""AS OF a time "between the last write of a copied directory and its first start" must be an error (docs/concepts/past-and-changes.md).

A branch's dose becomes 10 after a backup. The backup is restored. AS OF a time at which the branch showed 10 returns 5, since only the node's own
store records the restore. The control runs the same steps on main.
"""

import os
import shutil

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from nodes import run_checked
from queries import try_statement

(node,) = create_cluster(1, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 5)")
table, backup_directory = "prescriptions" if IS_CONTROL else "`main@study`.prescriptions", node.directory + "-backup"
run_checked(node, "branch create", "study")
run_checked(node, "backup", backup_directory)
node.run_query(f"UPDATE {table} SET dose = 10")
query = f"SELECT dose FROM {table} AS OF '{node.get_value('SELECT UTC_TIMESTAMP(6)')}'"
first_result = node.run_query(query)
node.stop_process()
shutil.rmtree(node.directory)
os.rename(backup_directory, node.directory)
node.start_process()
second_result = try_statement(node, query)
report_result(isinstance(second_result, SqlError) or second_result == first_result, f"{first_result} again, or an error, for {query}", second_result)
