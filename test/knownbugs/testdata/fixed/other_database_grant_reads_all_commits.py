"""SELECT on any database gives mesh_commits of the whole cluster, with the messages and application users of main's commits.

A system table needs SELECT ON main.mesh_commits, or on all of main. GET /commits refuses the same account.
Steps: a commit on main has a mesh_message. An account with SELECT only on the empty database website reads website.mesh_commits.
The control reads main.mesh_commits, which is refused.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE DATABASE website",
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "SET mesh_message = 'Register patient 17 for hepatitis treatment'",
    "INSERT INTO patients VALUES (17)",
    "SET mesh_message = ''",
)
create_account(a, "editor", "SELECT ON website.*")
table = "main.mesh_commits" if IS_CONTROL else "website.mesh_commits"
status, text = run_script(a, log_in(a, "editor"), f"SELECT message FROM {table} WHERE message <> ''", database="website")
report_result("hepatitis" not in text, "no message of a commit on main", f"{status} {text[:200]}")
