#!/usr/bin/env python3
"""A FLOAT(M,D) that is converted to text lacks its trailing zeros. CASE_CONTROL=1 uses a DECIMAL."""

import os

from harness import create_cluster, report_result

column_type = "DECIMAL" if os.environ.get("CASE_CONTROL") else "FLOAT"
(node,) = create_cluster(1, f"CREATE TABLE doses (id INT PRIMARY KEY, amount {column_type}(5,2))", "INSERT INTO doses VALUES (1, 1.5)")
actual = node.get_value("SELECT CONCAT(amount, ' mg') FROM doses")
report_result(actual == "1.50 mg", "1.50 mg", actual)
