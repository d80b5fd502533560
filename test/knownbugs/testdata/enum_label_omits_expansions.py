#!/usr/bin/env python3
"""The label of an ENUM does not equal its expansion, because an ENUM has version 1 of its collation.

The expected value is MySQL's. CASE_CONTROL=1 uses a VARCHAR.
"""

import os

from harness import create_cluster, report_result

column_type = "VARCHAR(9)" if os.environ.get("CASE_CONTROL") == "1" else "ENUM('Straße')"
(node,) = create_cluster(1, f"CREATE TABLE t (kind {column_type} COLLATE utf8mb4_0900_ai_ci)", "INSERT INTO t VALUES ('Straße')")
actual = node.get_value("SELECT kind = 'Strasse' FROM t")
report_result(actual == "1", "1", actual)
