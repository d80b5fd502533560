"""A view selects the inner table's USING column of an outer join, and groups by its bare name. It returns other groups than its query.

The stored text qualifies the name with the outer table. The control writes GROUP BY visits.patient_id.
"""

from harness import IS_CONTROL, create_cluster, report_result

group_key: str = "visits.patient_id" if IS_CONTROL else "patient_id"
query: str = f"SELECT visits.patient_id, COUNT(*) AS row_count FROM patients LEFT JOIN visits USING (patient_id) GROUP BY {group_key}"
(node,) = create_cluster(
    1,
    "CREATE TABLE patients (patient_id INT PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT)",
    "INSERT INTO patients VALUES (1), (2), (3)",
    "INSERT INTO visits VALUES (1, 1), (2, 1)",
    f"CREATE VIEW totals AS {query}",
)
expected, actual = node.run_query(f"{query} ORDER BY 1"), node.run_query("SELECT * FROM totals ORDER BY 1")
report_result(actual == expected, expected, actual)
