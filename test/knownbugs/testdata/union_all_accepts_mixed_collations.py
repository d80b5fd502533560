#!/usr/bin/env python3
"""UNION ALL of columns with two non-binary collations takes the first one, where MySQL fails with error 1267.

CASE_CONTROL=1 uses UNION.
"""

import os

from harness import Node, SqlError, report_result

node = Node("a")
node.run_query("CREATE TABLE names (id INT PRIMARY KEY, given TEXT COLLATE utf8mb4_unicode_ci, family TEXT COLLATE utf8mb4_0900_as_cs)")
operator = "UNION" if os.environ.get("CASE_CONTROL") else "UNION ALL"
try:
    node.run_query(f"SELECT given FROM names {operator} SELECT family FROM names")
    error_code = None
except SqlError as error:
    error_code = error.args[0]
report_result(error_code == 1267, 1267, error_code)
