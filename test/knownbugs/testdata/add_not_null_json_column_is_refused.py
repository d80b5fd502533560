#!/usr/bin/env python3
"""Adding a JSON NOT NULL column to a table with rows fails with error 1048.

The expected value is MySQL's. CASE_CONTROL=1 declares a default.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT)",
    "INSERT INTO t VALUES (1, 2, 2)",
)
statement = "ALTER TABLE t ADD COLUMN j JSON NOT NULL"
if os.environ.get("CASE_CONTROL"):
    statement = "ALTER TABLE t ADD COLUMN j JSON NOT NULL DEFAULT ('null')"
try:
    node.run_query(statement)
    actual = node.get_value("SELECT j FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "null", "null", actual)
