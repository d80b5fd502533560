"""An account with SELECT on one view reads, through AS OF, an earlier table that had the name of the view's table (X6, X11, F1).

The administrator renames the raw table, publishes an anonymized one under its name, creates the view again, and only then creates the account.
In the control the anonymized table has another name.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

TABLE_NAME = "anonymized" if IS_CONTROL else "extract_rows"
(a,) = create_cluster(1, "CREATE TABLE extract_rows (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO extract_rows VALUES (1, 'PRIVATE-NAME')")
commit = a.commit_statements("CREATE VIEW cohort AS SELECT id, name FROM extract_rows")
a.commit_statements(
    "DROP VIEW cohort",
    "RENAME TABLE extract_rows TO confidential",
    f"CREATE TABLE {TABLE_NAME} (id INT PRIMARY KEY, name VARCHAR(20))",
    f"INSERT INTO {TABLE_NAME} VALUES (1, 'anonymous')",
    f"CREATE VIEW cohort AS SELECT id, name FROM {TABLE_NAME}",
)
create_account(a, "analyst", "SELECT ON main.cohort")
response = run_script(a, log_in(a, "analyst"), f"SELECT * FROM cohort AS OF '{commit}'")[1]
report_result("PRIVATE-NAME" not in response, "no name", response)
