"""`repair` shows no node-local row in a state that a later write had replaced, unless the operator allows that.

Steps: the log record of an update of a node-local row is damaged. `repair` must refuse to show the row's earlier value.
CASE_CONTROL=1 leaves out the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, report_result
from nodes import require_refused_repair

laptop = Node("laptop")
laptop.commit_statements("CREATE TABLE jobs (id INT PRIMARY KEY, state TEXT)", "CALL mesh_set_local('jobs')", "INSERT INTO jobs VALUES (1, 'queued')")
laptop.commit_statements("UPDATE jobs SET state = 'DAMAGED-RECORD'", "INSERT INTO jobs VALUES (2, 'queued')")
laptop.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    zero_log_record(laptop, b"DAMAGED-RECORD")
require_refused_repair(laptop, "1 row of the node-local table main.jobs")
laptop.start_process()
rows = laptop.run_query("SELECT state FROM jobs WHERE id = 2")
report_result(rows == [["queued"]], "the row of the later write", rows)
