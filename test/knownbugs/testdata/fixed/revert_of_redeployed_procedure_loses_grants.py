"""Reverting DROP PROCEDURE and the CREATE PROCEDURE after it returns the procedure without its grants (H10; sql-accounts: "a revert of the drop returns them").

The control creates no second procedure, and reverts only the drop.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE PROCEDURE get_dose() SELECT 'FIRST-VERSION'")
create_account(a, "nurse", "SELECT ON main.visits", "EXECUTE ON PROCEDURE main.get_dose")
commits: list[str] = [a.commit_statements("DROP PROCEDURE get_dose")]
if not IS_CONTROL:
    commits.append(a.commit_statements("CREATE PROCEDURE get_dose() SELECT 'SECOND-VERSION'"))
for commit in reversed(commits):
    a.run_query(f"CALL mesh_revert('{commit}')")
response: str = run_script(a, log_in(a, "nurse"), "CALL get_dose()")[1]
report_result("FIRST-VERSION" in response, "FIRST-VERSION", response)
