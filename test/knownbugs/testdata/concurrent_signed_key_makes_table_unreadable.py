#!/usr/bin/env python3
"""A table must stay readable after two nodes widen its key to BIGINT UNSIGNED and to BIGINT.

The signed type wins, so a key from 2^63 on fails every scan with 1264. CASE_CONTROL=1 leaves out the second ALTER.
"""

import os

import harness
from harness import Node, SqlError, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"


def run_checked(node: Node, *command: str) -> str:
    """Return the output of command, which must exit with status 0."""
    result = node.run_command(*command)
    if result.returncode:
        raise RuntimeError(f"{command[0]}: exit_status={result.returncode}: {result.stderr}")
    return result.stdout


first, second = harness.create_cluster(2, "CREATE TABLE t (k INT UNSIGNED PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1)")
first.run_query("ALTER TABLE t MODIFY k BIGINT UNSIGNED")
if not is_control:
    second.run_query("ALTER TABLE t MODIFY k BIGINT")
first.run_query("INSERT INTO t VALUES (18446744073709551615, 2)")
expected = first.run_query("SELECT * FROM t")
sync_nodes(first, second)
try:
    actual = first.run_query("SELECT * FROM t")
except SqlError as error:
    actual = error
report_result(actual == expected, expected, actual)
