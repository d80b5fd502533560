#!/usr/bin/env python3
"""An IGNORE upsert that assigns NULL to a NOT NULL column skips the row.

The expected value is MySQL's. CASE_CONTROL=1 assigns 0.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT)",
    "INSERT INTO t VALUES (1, 2, 2)",
)
statement = "INSERT IGNORE INTO t VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE a = NULL, b = 9"
if os.environ.get("CASE_CONTROL"):
    statement = "INSERT IGNORE INTO t VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE a = 0, b = 9"
try:
    node.run_query(statement)
    actual = node.get_value("SELECT b FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "9", "9", actual)
