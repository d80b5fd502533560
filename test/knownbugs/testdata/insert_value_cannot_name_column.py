#!/usr/bin/env python3
"""An inserted value that names an earlier column fails with error 1054.

The expected value is MySQL's. CASE_CONTROL=1 repeats the value.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT)",
    "INSERT INTO t VALUES (1, 2, 2)",
)
statement = "INSERT INTO t VALUES (7, 3, a * 2)"
if os.environ.get("CASE_CONTROL"):
    statement = "INSERT INTO t VALUES (7, 3, 3 * 2)"
try:
    node.run_query(statement)
    actual = node.get_value("SELECT b FROM t WHERE id = 7")
except SqlError as error:
    actual = error.args
report_result(actual == "6", "6", actual)
