"""An administrator replaces a procedure and grants EXECUTE on it. Another, which has not synced, grants the same. After the sync nobody holds it (B2, X4).

In the control the second administrator grants nothing.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes
from queries import list_conflicts

GRANT = "GRANT EXECUTE ON PROCEDURE main.get_dose TO nurse"
(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE PROCEDURE get_dose() SELECT 'FIRST-VERSION'")
create_account(a, "nurse", "SELECT ON main.visits")


class AdministratorInviter:
    """Adds --admin to the invitations of node a."""

    sync_address = a.sync_address

    @staticmethod
    def run_command(*arguments: str) -> object:
        return a.run_command(*arguments, "--admin")


b = Node("b", AdministratorInviter())
a.commit_statements("DROP PROCEDURE get_dose", "CREATE PROCEDURE get_dose() SELECT 'SECOND-VERSION'", GRANT)
if not IS_CONTROL:
    b.run_query(GRANT)
sync_nodes(a, b)
response = run_script(a, log_in(a, "nurse"), "CALL get_dose()")[1]
report_result("SECOND-VERSION" in response, "SECOND-VERSION", (response, list_conflicts(a)))
