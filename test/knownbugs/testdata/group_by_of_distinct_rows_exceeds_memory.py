#!/usr/bin/env python3
"""A search for duplicates in two columns of 3,000,000 rows fails with error 1038. The control searches half of them."""

import os

from harness import SqlError, create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"

(node,) = create_cluster(
    1,
    "CREATE TABLE visits (id INT PRIMARY KEY, patient INT, day INT)",
    "CREATE TABLE numbers (n INT PRIMARY KEY)",
    "INSERT INTO numbers VALUES " + ", ".join(f"({number})" for number in range(1000)),
)
for offset in range(0, 3000, 1000):
    node.run_query(f"INSERT INTO visits SELECT (x.n + {offset}) * 1000 + y.n, x.n + {offset}, y.n FROM numbers x, numbers y")
patient_count = 1500 if IS_CONTROL else 3000
query = f"SELECT patient, day, COUNT(*) FROM visits WHERE patient < {patient_count} GROUP BY patient, day HAVING COUNT(*) > 1"
try:
    duplicates = node.run_query(query)
except SqlError as error:
    report_result(False, "no duplicates", error)
report_result(not duplicates, "no duplicates", duplicates)
