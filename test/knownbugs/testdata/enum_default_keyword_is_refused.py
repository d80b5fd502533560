#!/usr/bin/env python3
"""DEFAULT for a NOT NULL ENUM without a default fails with error 1048.

The expected value is MySQL's. CASE_CONTROL=1 writes the first label.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE t (id INT PRIMARY KEY, a ENUM('x', 'y') NOT NULL, b INT)",
    "INSERT INTO t VALUES (1, 2, 2)",
)
statement = "UPDATE t SET a = DEFAULT"
if os.environ.get("CASE_CONTROL"):
    statement = "UPDATE t SET a = 'x'"
try:
    node.run_query(statement)
    actual = node.get_value("SELECT a FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "x", "x", actual)
