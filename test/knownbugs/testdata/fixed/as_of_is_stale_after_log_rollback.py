"""After a damaged write-ahead log, `AS OF` a time must return what the node showed then, or fail (past-and-changes.md).

Steps: a server makes edits, syncs them and is killed. One record of its write-ahead log is damaged. It opens at the state before the damage,
gets its commits back, and answers SQL. `AS OF` a time after those edits returns the rows from before them. CASE_CONTROL=1 leaves out the damage.
"""

import datetime
import signal
import time

from disk_faults import zero_log_record
from harness import IS_CONTROL, SqlError, report_result, sync_nodes
from nodes import Server
from queries import try_statement

north = Server("north")
north.commit_statements("CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 10)")
south = Server("south", north)
north.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "UPDATE prescriptions SET dose = 15", "SET mesh_message = ''", "UPDATE prescriptions SET dose = 20")
time.sleep(1.2)
query = f"SELECT dose FROM prescriptions AS OF '{datetime.datetime.now(datetime.timezone.utc):%Y-%m-%d %H:%M:%S.%f}'"
time.sleep(1.2)
expected = north.run_query(query)
north.run_query("UPDATE prescriptions SET dose = 30")
sync_nodes(north, south)
north.stop_process(signal.SIGKILL)

if not IS_CONTROL:
    zero_log_record(north, b"DAMAGED-RECORD")
north.start_process("--peer", south.sync_address)
actual = try_statement(north, query)
report_result(actual == expected or isinstance(actual, SqlError), f"{expected} or an error for {query}", str(actual)[:200])
