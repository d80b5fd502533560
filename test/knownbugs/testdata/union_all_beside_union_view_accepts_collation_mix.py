#!/usr/bin/env python3
"""UNION ALL accepts an illegal mix of collations if the statement reads a view with a UNION, because the exemption of existing views covers the whole statement.

CASE_CONTROL=1 uses a view without UNION.
"""

import os

from harness import SqlError, create_cluster, report_result

second_query = "" if os.environ.get("CASE_CONTROL") else " UNION SELECT a FROM t"
(node,) = create_cluster(
    1, "CREATE TABLE t (a TEXT COLLATE utf8mb4_unicode_ci, b TEXT COLLATE utf8mb4_general_ci)", "CREATE VIEW v AS SELECT a FROM t" + second_query
)
try:
    report_result(False, "error 1267", node.run_query("SELECT a FROM v UNION ALL SELECT b FROM t"))
except SqlError as error:
    report_result(error.args[0] == 1267, "error 1267", error)
