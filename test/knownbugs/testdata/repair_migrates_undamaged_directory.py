#!/usr/bin/env python3
"""`repair` must leave an undamaged directory in its format, or report the migration.

MESHDB_FORMAT_2 is the path of release be1e750. CASE_CONTROL=1 runs that release's `repair`.
"""

import os

import harness
from harness import Node, report_result

is_control = os.environ.get("CASE_CONTROL") == "1"
current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_2"]
node = Node("clinic")
node.stop_process()
if not is_control:
    harness.BINARY = current_binary
result = node.run_command("repair")
result.check_returncode()
output = result.stdout + result.stderr
harness.BINARY = os.environ["MESHDB_FORMAT_2"]
reopened = node.run_command("sql", "SELECT 1")
report_result(reopened.returncode == 0 or "format" in output, "an unchanged or reported format", output + reopened.stderr)
