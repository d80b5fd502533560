"""Two nodes each add a visit, and recount an added sum column through a temporary table. The total is 1 instead of 2, without a conflict.

The control has the grouping query in the upsert itself.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

COUNT_QUERY: str = "SELECT patient_id, COUNT(*) AS row_count FROM visits GROUP BY patient_id"

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT)",
    "INSERT INTO patients VALUES (1)",
    "ALTER TABLE patients ADD visit_count INT NOT NULL DEFAULT 0 COMMENT 'mesh:merge=sum'",
)
source: str = f"({COUNT_QUERY})" if IS_CONTROL else "staged_counts"
for index, node in enumerate((server, laptop)):
    node.run_query(f"INSERT INTO visits VALUES ({index}, 1)")
    node.run_query(f"CREATE TEMPORARY TABLE staged_counts AS {COUNT_QUERY}")
    node.run_query(
        f"INSERT INTO patients (id) SELECT p.id FROM patients p JOIN {source} counts ON counts.patient_id = p.id ON DUPLICATE KEY UPDATE visit_count = counts.row_count"
    )
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT visit_count FROM patients", [["2"]])
