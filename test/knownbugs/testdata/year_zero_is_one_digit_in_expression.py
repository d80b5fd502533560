#!/usr/bin/env python3
"""An expression converts the YEAR 0 to the text '0'. Existing checks and generated columns share that conversion, so a fix must keep it for them.

The expected value is MySQL's. CASE_CONTROL=1 uses the year 2024.
"""

import os

from harness import create_cluster, report_result

expected = "2024" if os.environ.get("CASE_CONTROL") else "0000"
(node,) = create_cluster(1, "CREATE TABLE t (y YEAR)", f"INSERT INTO t VALUES ({expected})")
actual = node.get_value("SELECT CONCAT(y) FROM t")
report_result(actual == expected, expected, actual)
