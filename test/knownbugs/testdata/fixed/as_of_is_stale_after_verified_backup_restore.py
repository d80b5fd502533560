"""After a restore, `AS OF` a time must return what the node showed then, or fail (past-and-changes.md).

Steps, as in deployment.md: `backup`, `verify` of the backup, later edits, then the backup is moved to the data directory's path
and served. `verify` has used up the copy's record of its first start, so `AS OF` a time between the backup and the restore returns
the backup's rows, without an error. CASE_CONTROL=1 leaves out `verify`; the query then fails, as documented.
"""

import datetime
import os
import time

from harness import IS_CONTROL, SqlError, report_result, sync_nodes
from nodes import Server, attach_node, run_checked
from queries import try_statement

north = Server("north")
north.commit_statements("CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 10)")
south = Server("south", north)
backup = attach_node("north", "monday")
run_checked(north, "backup", backup.directory)
if not IS_CONTROL:
    run_checked(backup, "verify")
time.sleep(1.2)
north.run_query("UPDATE prescriptions SET dose = 20 WHERE id = 1")
time.sleep(1.2)
query = f"SELECT dose FROM prescriptions AS OF '{datetime.datetime.now(datetime.timezone.utc):%Y-%m-%d %H:%M:%S.%f}'"
time.sleep(1.2)
expected = north.run_query(query)
if expected != [["20"]]:
    raise RuntimeError(f"{query} returned {expected} before the restore")
sync_nodes(north, south)

north.stop_process()
os.rename(north.directory, north.directory + "-damaged")
os.rename(backup.directory, north.directory)
north.start_process("--peer", south.sync_address)
actual = try_statement(north, query)
report_result(actual == expected or isinstance(actual, SqlError), f"{expected} or an error for {query}", str(actual)[:200])
