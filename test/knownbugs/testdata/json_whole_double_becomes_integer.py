#!/usr/bin/env python3
"""A JSON column returns the double 1.0 as the integer 1, so a client (Django's JSONField) reads another type than it stored.

MySQL 8.4 and MariaDB 10.11 return 1.0 and DOUBLE. CASE_CONTROL=1 stores 1.5.
"""

import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"

number = "1.5" if IS_CONTROL else "1.0"
(node,) = create_cluster(
    1, "CREATE TABLE visits (id INT PRIMARY KEY, readings JSON)", f"""INSERT INTO visits VALUES (1, '{{"dose": {number}}}')"""
)
rows = node.run_query("SELECT readings->>'$.dose', JSON_TYPE(readings->'$.dose') FROM visits")
report_result(rows == [[number, "DOUBLE"]], [[number, "DOUBLE"]], rows)
