"""A branch is a private copy of the node, and stored objects "use the tables of their own database" (sql-programs.md).

A view in the database reports has to name its table main.visits. A branch corrects the fees. The branch's own copy of the view
still returns the node's fees, so a table of results that is filled from it, and merged, contradicts the merged visits.
The control defines the view in main, without a database name.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

database, table = ("main", "visits") if IS_CONTROL else ("reports", "main.visits")
(a,) = create_cluster(
    1,
    "CREATE DATABASE reports",
    "CREATE TABLE visits (id INT PRIMARY KEY, fee INT)",
    "CREATE TABLE totals (id INT PRIMARY KEY, total INT)",
    "INSERT INTO visits VALUES (1, 10), (2, 2000)",
    f"CREATE VIEW {database}.income AS SELECT SUM(fee) AS total FROM {table}",
    "CALL mesh_branch('study')",
)
a.commit_statements("USE `main@study`", "UPDATE visits SET fee = 20 WHERE id = 2")
try:
    a.run_query(f"INSERT INTO totals SELECT 1, total FROM `{database}@study`.income")
except SqlError as error:
    report_result(True, "total=30 or a refusal", error)
a.commit_statements("USE main", "CALL mesh_merge('study')")
total = a.get_value("SELECT total FROM totals")
report_result(total == "30", "total=30 or a refusal", f"total={total}, SUM(fee)={a.get_value('SELECT SUM(fee) FROM visits')}")
