#!/usr/bin/env python3
"""DATE_FORMAT has the collation of a format column, where MariaDB gives it the connection's, which is case-sensitive here.

CASE_CONTROL=1 gives the column the default collation.
"""

import os

from harness import create_cluster, report_result

collation = "" if os.environ.get("CASE_CONTROL") == "1" else "COLLATE utf8mb4_general_ci"
(node,) = create_cluster(1, f"CREATE TABLE formats (id INT PRIMARY KEY, pattern TEXT {collation})", "INSERT INTO formats VALUES (1, '%b')")
node.run_query("SET NAMES utf8mb4 COLLATE utf8mb4_bin")
rows = node.run_query("SELECT id FROM formats WHERE DATE_FORMAT('2020-01-01', pattern) = 'JAN'")
report_result(rows == [], "no row", rows)
