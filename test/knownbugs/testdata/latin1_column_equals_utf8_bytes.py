#!/usr/bin/env python3
"""A latin1 column equals a binary literal of its UTF-8 bytes.

The expected value is MySQL's and MariaDB's. CASE_CONTROL=1 runs CONTROL.
"""

import os

from harness import SqlError, create_cluster, report_result

TRIGGER = "UPDATE t SET n = (name = _binary'café')"
CONTROL = "UPDATE t SET n = (name = BINARY 'café')"

(node,) = create_cluster(1, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) CHARACTER SET latin1, n INT)")
node.run_query("INSERT INTO t VALUES (1, 'café', NULL)")
try:
    node.run_query(CONTROL if os.environ.get("CASE_CONTROL") == "1" else TRIGGER)
    actual = node.get_value("SELECT n FROM t")
except SqlError as error:
    actual = error.args
report_result(actual == "0", "0", actual)
