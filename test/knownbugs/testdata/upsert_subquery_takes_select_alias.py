#!/usr/bin/env python3
# Inside a subquery of ON DUPLICATE KEY UPDATE, an alias of the SELECT still replaces the table's column of that name, so a
# wrong value is stored. An alias that equals a target column fails there with 1052, as it does after a UNION. MySQL 8.4 and
# MariaDB read the column.
import os

from harness import SqlError, create_cluster, report_result

SETUP = [
    "CREATE TABLE t (id INT PRIMARY KEY, b INT)",
    "CREATE TABLE s (id INT PRIMARY KEY, a INT, x INT)",
    "INSERT INTO t VALUES (1, 0)",
    "INSERT INTO s VALUES (1, 5, 100)",
]
TRIGGER = [
    "INSERT INTO t SELECT id, a AS x FROM s ON DUPLICATE KEY UPDATE b = (SELECT x + 1)",
]
CONTROL = [
    "INSERT INTO t SELECT id, a AS x FROM s ON DUPLICATE KEY UPDATE b = x + 1",
]
QUERY, EXPECTED = "SELECT b FROM t", [["101"]]

(node,) = create_cluster(1, *SETUP)
try:
    node.commit_statements(*(CONTROL if os.environ.get("CASE_CONTROL") == "1" else TRIGGER))
    actual = node.run_query(QUERY)
except (SqlError, ConnectionError) as error:
    actual = repr(error)
report_result(actual == EXPECTED, f"{EXPECTED} for {QUERY}", actual)
