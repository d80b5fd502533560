#!/usr/bin/env python3
"""INSERT ... SELECT between two DOUBLE(30,25) columns changes values that MySQL copies exactly.

CASE_CONTROL=1 uses DOUBLE.
"""

import os

from harness import create_cluster, report_result

column_type = "DOUBLE" if os.environ.get("CASE_CONTROL") == "1" else "DOUBLE(30,25)"
(node,) = create_cluster(1, *(f"CREATE TABLE {name} (id INT PRIMARY KEY, v {column_type})" for name in ("a", "b")))
node.run_query("INSERT INTO a VALUES " + ", ".join(f"({index}, {index * 1e-12 / 7:.17e})" for index in range(3000)))
node.run_query("INSERT INTO b SELECT * FROM a")
changed_count = sum(a != b for a, b in node.run_query("SELECT a.v, b.v FROM a JOIN b USING (id)"))
report_result(changed_count == 0, "changed_count=0", f"changed_count={changed_count}")
