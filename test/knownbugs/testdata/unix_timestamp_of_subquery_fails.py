#!/usr/bin/env python3
"""UNIX_TIMESTAMP of a subquery fails with error 1105. CASE_CONTROL=1 passes the literal."""

import os

from harness import Node, SqlError, report_result

argument = "'2020-01-01'" if os.environ.get("CASE_CONTROL") else "(SELECT '2020-01-01')"
node = Node("a")
try:
    actual = node.get_value(f"SELECT UNIX_TIMESTAMP({argument}) > 0")
except SqlError as error:
    actual = error.args
report_result(actual == "1", "1", actual)
