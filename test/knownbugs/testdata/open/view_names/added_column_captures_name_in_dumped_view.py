"""A subquery in the HAVING of a view from a dump names an aggregate's alias. A later column of that name in the subquery's table changes the view's rows.

CASE_SAME_ALIAS=1 shows the same for an outer column, if the subquery's table has the outer table's alias. The control adds another name.
"""

import os

from harness import IS_CONTROL, create_cluster, report_result

query: str = "SELECT patient_id, SUM(dose) AS total FROM doses GROUP BY patient_id HAVING EXISTS (SELECT 1 FROM limits WHERE maximum < total)"
column_name: str = "total"
if os.environ.get("CASE_SAME_ALIAS") == "1":
    query, column_name = "SELECT id FROM doses t WHERE EXISTS (SELECT 1 FROM limits t WHERE maximum < dose)", "dose"
(node,) = create_cluster(
    1,
    "CREATE TABLE doses (id INT PRIMARY KEY, patient_id INT, dose INT)",
    "CREATE TABLE limits (id INT PRIMARY KEY, maximum INT)",
    "INSERT INTO doses VALUES (1, 1, 5), (2, 2, 50)",
    "INSERT INTO limits VALUES (1, 10)",
)
node.run_query("SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'")
node.run_query(f"CREATE VIEW overdoses AS {query}")
expected = node.run_query("SELECT * FROM overdoses")
node.run_query(f"ALTER TABLE limits ADD {'note' if IS_CONTROL else column_name} INT")
actual = node.run_query("SELECT * FROM overdoses")
report_result(actual == expected, expected, actual)
