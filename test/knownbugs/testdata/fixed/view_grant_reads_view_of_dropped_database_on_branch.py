"""A grant on a view also opens the view of that name in a dropped database, on a branch that the account created earlier (X6, X11).

The analyst never had a privilege on the older view. The control drops the view before its database.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE visits (id INT PRIMARY KEY)",
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'PRIVATE-NAME')",
    "CREATE DATABASE reports",
    "CREATE TABLE reports.staging AS SELECT * FROM main.patients",
    "CREATE VIEW reports.cohort AS SELECT id, name FROM reports.staging",
)
create_account(a, "analyst", "SELECT ON main.visits", "EXECUTE ON PROCEDURE main.mesh_branch")
token: str | None = log_in(a, "analyst")
run_script(a, token, "CALL mesh_branch('study')")
if run_script(a, token, "SELECT * FROM `reports@study`.cohort")[0] != 403:
    raise RuntimeError("cohort is readable on the branch before the grant")
if IS_CONTROL:
    a.run_query("DROP VIEW reports.cohort")
a.commit_statements(
    "DROP DATABASE reports", "CREATE DATABASE reports", "CREATE VIEW reports.cohort AS SELECT id FROM main.patients", "GRANT SELECT ON reports.cohort TO analyst"
)
response: str = run_script(a, token, "SELECT * FROM `reports@study`.cohort")[1]
report_result("PRIVATE-NAME" not in response, "no name", response)
