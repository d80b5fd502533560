"""`repair` hides no row whose only other copy it has lost, unless the operator allows that.

Steps: one commit copies the visits to an archive, and the next deletes them. The log record of the first is damaged. `repair` must refuse to
repeat the deletion. If it is allowed to, a revert of the deletion shows the rows again. CASE_CONTROL=1 leaves out the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, assert_rows_or_conflict
from nodes import require_refused_repair, run_checked

laptop = Node("laptop")
laptop.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE TABLE archive (id INT PRIMARY KEY)", "INSERT INTO visits VALUES (1)")
laptop.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO archive SELECT * FROM visits", "SET mesh_message = ''", "DELETE FROM visits")
laptop.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    zero_log_record(laptop, b"DAMAGED-RECORD")
require_refused_repair(laptop, "a lost commit can have copied")
laptop.start_process()
if not IS_CONTROL:
    run_checked(laptop, "revert", laptop.get_json("log")["commits"][0]["id"])
assert_rows_or_conflict(laptop, "SELECT id FROM visits UNION ALL SELECT id FROM archive", [["1"]])
