"""A laptop creates and drops a function of its own. Its sync silently removes the grants on the server's different function of that name (C4, X4).

The granted function was never dropped, and no conflict opens. The control gives the laptop's function another name.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

a, b = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY)")
name: str = "get_trial_dose" if IS_CONTROL else "get_dose"
b.commit_statements(f"CREATE FUNCTION {name}() RETURNS TEXT RETURN 'TRIAL'", f"DROP FUNCTION {name}")
a.commit_statements("CREATE FUNCTION get_dose() RETURNS TEXT RETURN 'SERVER-VERSION'")
create_account(a, "nurse", "SELECT ON main.visits", "EXECUTE ON FUNCTION main.get_dose")
if "SERVER-VERSION" not in run_script(a, log_in(a, "nurse"), "SELECT get_dose()")[1]:
    raise RuntimeError("get_dose is not callable before the sync")
sync_nodes(a, b)
response: str = run_script(a, log_in(a, "nurse"), "SELECT get_dose()")[1]
report_result("SERVER-VERSION" in response, "SERVER-VERSION", f"{response}, conflicts={list_conflicts(a)}")
