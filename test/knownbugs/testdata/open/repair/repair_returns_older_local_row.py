"""`repair` shows no node-local row in a state that a later write had replaced.

Steps: the log record of an update of a node-local row is damaged. `repair` names the table, and shows the row's earlier value.
CASE_CONTROL=1 leaves out the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, report_result
from nodes import run_logged

laptop = Node("laptop")
laptop.commit_statements("CREATE TABLE jobs (id INT PRIMARY KEY, state TEXT)", "CALL mesh_set_local('jobs')", "INSERT INTO jobs VALUES (1, 'queued')")
laptop.commit_statements("UPDATE jobs SET state = 'DAMAGED-RECORD'", "INSERT INTO jobs VALUES (2, 'queued')")
laptop.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    zero_log_record(laptop, b"DAMAGED-RECORD")
run_logged(laptop, "repair").check_returncode()
laptop.start_process()
rows = laptop.run_query("SELECT state FROM jobs WHERE id = 1")
report_result(rows != [["queued"]], "the updated row, or none", rows)
