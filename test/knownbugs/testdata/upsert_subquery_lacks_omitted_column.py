#!/usr/bin/env python3
"""A subquery in ON DUPLICATE KEY UPDATE cannot name a column that the statement's SELECT omits. It fails with error 1054.

MariaDB accepts it. CASE_CONTROL=1 names a selected column.
"""

import os

from harness import SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
    "CREATE TABLE deliveries (id INT PRIMARY KEY, box_id INT)",
    "CREATE TABLE boxes (id INT PRIMARY KEY, capacity INT)",
    "INSERT INTO stock VALUES (1, 0)",
    "INSERT INTO deliveries VALUES (1, 1)",
    "INSERT INTO boxes VALUES (1, 5)",
)
column_name = "id" if os.environ.get("CASE_CONTROL") else "box_id"
try:
    node.run_query(
        "INSERT INTO stock SELECT d.id, 0 FROM deliveries d "
        f"ON DUPLICATE KEY UPDATE quantity = (SELECT capacity FROM boxes WHERE boxes.id = d.{column_name})"
    )
    actual = node.get_value("SELECT quantity FROM stock")
except SqlError as error:
    actual = error.args
report_result(actual == "5", "5", actual)
