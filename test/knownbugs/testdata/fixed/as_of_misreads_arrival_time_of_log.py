"""AS OF a time gives the node's rows of then, and a commit counts from the arrival time that `log` and `show` give (past-and-changes.md).

`log` and `show` print that time in the machine's zone, without naming it. AS OF reads the same text as UTC. Six hours west of UTC,
the rows as of a mistake's ARRIVED are those of six hours earlier, so a repair from them undoes that day's correct edit.
The control runs the commands under TZ=UTC.
"""

import os
import re

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from nodes import run_checked
from queries import try_statement

os.environ["TZ"] = "UTC" if IS_CONTROL else "Etc/GMT+6"
(a,) = create_cluster(1, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 500)")
for clock_offset, dose in ("7h", 50), ("8h", 0):
    a.stop_process()
    a.start_process("--clock-offset", clock_offset)
    commit = a.commit_statements(f"UPDATE prescriptions SET dose = {dose}")
arrival_time = re.search(r"^Arrived +(.+)$", run_checked(a, "show", commit), re.MULTILINE)[1]
doses = try_statement(a, f"SELECT dose FROM prescriptions AS OF '{arrival_time}'")
report_result(isinstance(doses, SqlError) or doses in ([["50"]], [["0"]]), f"dose=50, dose=0 or a refusal as of {arrival_time!r}", doses)
