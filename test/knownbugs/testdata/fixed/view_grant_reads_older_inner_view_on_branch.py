"""A grant on a view reads through the older, unmasked version of a view inside it, on a branch that the account created earlier (X6, X11).

The administrator masks the names before the grant, so the analyst could never read them on the node. The control creates the branch after that.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE visits (id INT PRIMARY KEY)",
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'PRIVATE-NAME')",
    "CREATE VIEW consenting AS SELECT id, name FROM patients",
    "CREATE VIEW cohort AS SELECT id, name FROM consenting",
)
create_account(a, "analyst", "SELECT ON main.visits", "EXECUTE ON PROCEDURE main.mesh_branch")
token: str | None = log_in(a, "analyst")
if not IS_CONTROL:
    run_script(a, token, "CALL mesh_branch('study')")
    if run_script(a, token, "SELECT * FROM cohort", branch="study")[0] != 403:
        raise RuntimeError("cohort is readable on the branch before the grant")
a.commit_statements("CREATE OR REPLACE VIEW consenting AS SELECT id, 'masked' AS name FROM patients", "GRANT SELECT ON main.cohort TO analyst")
if IS_CONTROL:
    run_script(a, token, "CALL mesh_branch('study')")
response: str = run_script(a, token, "SELECT * FROM cohort", branch="study")[1]
report_result("PRIVATE-NAME" not in response, "no name", response)
