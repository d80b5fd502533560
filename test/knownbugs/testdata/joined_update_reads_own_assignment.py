#!/usr/bin/env python3
"""An UPDATE of the second table of a join reads its own earlier assignment.

The expected value is MySQL's and MariaDB's. CASE_CONTROL=1 runs CONTROL.
"""

import os

from harness import SqlError, create_cluster, report_result

TRIGGER = "UPDATE t p RIGHT JOIN t q ON p.id = q.id SET p.a = p.a + 1, p.b = p.a"
CONTROL = "UPDATE t p RIGHT JOIN t q ON p.id = q.id SET p.b = p.a, p.a = p.a + 1"

(node,) = create_cluster(1, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
node.run_query("INSERT INTO t VALUES (1, 1, 0)")
try:
    node.run_query(CONTROL if os.environ.get("CASE_CONTROL") == "1" else TRIGGER)
    actual = node.get_value("SELECT b FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "1", "1", actual)
