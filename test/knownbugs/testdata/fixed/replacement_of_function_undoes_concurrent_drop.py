"""One node drops a function while another runs CREATE OR REPLACE. The function and its grant stay, without a conflict (B6, C6).

sql-accounts: "Dropping a procedure or function, on any node, removes the grants on it". In the control nobody replaces it.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

a, b = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE FUNCTION get_dose() RETURNS TEXT RETURN 'FIRST-VERSION'")
create_account(a, "nurse", "SELECT ON main.visits", "EXECUTE ON FUNCTION main.get_dose")
sync_nodes(a, b)
if not IS_CONTROL:
    b.run_query("CREATE OR REPLACE FUNCTION get_dose() RETURNS TEXT RETURN 'SECOND-VERSION'")
a.run_query("DROP FUNCTION get_dose")
sync_nodes(a, b)
response, conflicts = run_script(a, log_in(a, "nurse"), "SELECT get_dose()")[1], list_conflicts(a)
report_result("-VERSION" not in response or bool(conflicts), "a refused call or a conflict", (response, conflicts))
