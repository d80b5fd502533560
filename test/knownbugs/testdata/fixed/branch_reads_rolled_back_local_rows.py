"""After a rollback of the write-ahead log, a new branch answers with the outdated node-local rows that the node refuses to read (repair.md, T2, T4).

The branch keeps them after `repair` has returned the acknowledged value to the node. CASE_CONTROL=1 omits the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, SqlError, report_result
from nodes import Server, sync_checked
from queries import try_statement, try_statements

north = Server("north")
north.commit_statements(
    "CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE TABLE drafts (id INT PRIMARY KEY, dose INT)", "CALL mesh_set_local('drafts')", "INSERT INTO drafts VALUES (1, 10)"
)
south = Server("south", north)
north.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO visits VALUES (1)", "SET mesh_message = ''", "UPDATE drafts SET dose = 20", "INSERT INTO visits VALUES (2)")
sync_checked(north, south)
north.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    zero_log_record(north, b"DAMAGED-RECORD")
north.start_process("--peer", south.sync_address)
try_statements(north, "SELECT dose FROM drafts")
try_statements(north, "CALL mesh_branch('study')")
rows: list[list[str]] | SqlError = try_statement(north, "SELECT dose FROM `main@study`.drafts")
report_result(rows == [["20"]] or isinstance(rows, SqlError), "[['20']] or an error", rows)
