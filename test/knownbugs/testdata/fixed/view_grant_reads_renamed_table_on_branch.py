"""A grant on a view also opens the table that had its name, on a branch that the account created earlier (X6, X11).

The analyst never had SELECT on the table. AS OF and the change feed refuse the same read. The control creates the branch after the rename.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, birth_year INT, name VARCHAR(20))",
    "CREATE TABLE visits (id INT PRIMARY KEY)",
    "INSERT INTO patients VALUES (1, 1950, 'PRIVATE-NAME')",
)
create_account(a, "analyst", "SELECT ON main.visits", "EXECUTE ON PROCEDURE main.mesh_branch")
token = log_in(a, "analyst")
if not IS_CONTROL:
    run_script(a, token, "CALL mesh_branch('study')")
    if run_script(a, token, "SELECT * FROM patients", branch="study")[0] != 403:
        raise RuntimeError("patients is readable on the branch before the grant")
a.commit_statements(
    "RENAME TABLE patients TO patient_records",
    "CREATE VIEW patients AS SELECT id, birth_year FROM patient_records",
    "GRANT SELECT ON main.patients TO analyst",
)
if IS_CONTROL:
    run_script(a, token, "CALL mesh_branch('study')")
response: str = run_script(a, token, "SELECT * FROM patients", branch="study")[1]
report_result("PRIVATE-NAME" not in response, "no name", response)
