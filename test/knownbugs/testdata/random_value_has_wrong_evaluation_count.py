#!/usr/bin/env python3
"""RAND() is evaluated again for each comparison of BETWEEN or CASE and each use of a CTE, and RAND(seed) is constant.

MySQL returns 1 for each query. CASE_CONTROL=1 selects RAND() alone.
"""

import os

from harness import create_cluster, report_result

TRIGGER = [
    "SELECT SUM(RAND() BETWEEN 0.6 AND 0.4) = 0 FROM t",
    "SELECT COUNT(CASE FLOOR(RAND() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 END) = COUNT(*) FROM t",
    "WITH s AS (SELECT RAND() AS r) SELECT (SELECT r FROM s) = (SELECT r FROM s)",
    "SELECT COUNT(DISTINCT RAND(3)) > 1 FROM t",
]
CONTROL = ["SELECT COUNT(DISTINCT RAND()) > 1 FROM t"]

rows = ", ".join(f"({index})" for index in range(200))
(node,) = create_cluster(1, "CREATE TABLE t (id INT PRIMARY KEY)", f"INSERT INTO t VALUES {rows}")
actual = [node.get_value(query) for query in (CONTROL if os.environ.get("CASE_CONTROL") == "1" else TRIGGER)]
report_result(set(actual) == {"1"}, "1 for each query", actual)
