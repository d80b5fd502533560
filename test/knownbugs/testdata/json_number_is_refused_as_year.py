#!/usr/bin/env python3
"""A YEAR column refuses a JSON number.

The expected value is MySQL's and MariaDB's. CASE_CONTROL=1 runs CONTROL.
"""

import os

from harness import SqlError, create_cluster, report_result

TRIGGER = "UPDATE t SET y = j"
CONTROL = "UPDATE t SET y = CAST(j AS SIGNED)"

(node,) = create_cluster(1, "CREATE TABLE t (id INT PRIMARY KEY, y YEAR, j JSON)")
node.run_query("INSERT INTO t VALUES (1, NULL, '2020')")
try:
    node.run_query(CONTROL if os.environ.get("CASE_CONTROL") == "1" else TRIGGER)
    actual = node.get_value("SELECT y FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "2020", "2020", actual)
