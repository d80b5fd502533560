#!/usr/bin/env python3
"""In UPDATE IGNORE, a later assignment reads the NULL that a NOT NULL column stores as 0.

The expected value is MySQL's. CASE_CONTROL=1 assigns 0.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT)",
    "INSERT INTO t VALUES (1, 2, 2)",
)
statement = "UPDATE IGNORE t SET a = NULL, b = a + 4"
if os.environ.get("CASE_CONTROL"):
    statement = "UPDATE IGNORE t SET a = 0, b = a + 4"
try:
    node.run_query(statement)
    actual = node.get_value("SELECT b FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "4", "4", actual)
