#!/usr/bin/env python3
"""A subquery in ON DUPLICATE KEY UPDATE fails with error 1105. CASE_CONTROL=1 assigns a literal."""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
    "CREATE TABLE deliveries (id INT PRIMARY KEY, quantity INT)",
    "INSERT INTO stock VALUES (1, 0)",
    "INSERT INTO deliveries VALUES (1, 5)",
)
expression = "5" if os.environ.get("CASE_CONTROL") else "(SELECT SUM(d.quantity) FROM deliveries d)"
try:
    node.run_query(f"INSERT INTO stock VALUES (1, 0) ON DUPLICATE KEY UPDATE quantity = {expression}")
    actual = node.get_value("SELECT quantity FROM stock")
except SqlError as error:
    actual = error.args
report_result(actual == "5", "5", actual)
