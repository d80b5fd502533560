"""A function's drop is reverted, which returns its grant. The sync of a peer's CREATE OR REPLACE then removes the grant (H10, X4).

Both a replacement and a reverted drop keep grants (sql-accounts). The control omits the drop and its revert.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE FUNCTION get_dose() RETURNS INT RETURN 1")
create_account(a, "nurse", "SELECT ON main.visits", "EXECUTE ON FUNCTION main.get_dose")
sync_nodes(a, b)
token = log_in(a, "nurse")
if not IS_CONTROL:
    drop = a.commit_statements("DROP FUNCTION get_dose")
    a.run_query(f"CALL mesh_revert('{drop}')")
if run_script(a, token, "SELECT get_dose()")[0] != 200:
    raise RuntimeError("nurse cannot call get_dose before the sync")
b.run_query("CREATE OR REPLACE FUNCTION get_dose() RETURNS INT RETURN 2")
sync_nodes(a, b)
status = run_script(a, token, "SELECT get_dose()")[0]
report_result(status == 200, "status=200", f"status={status}, root gets {a.get_value('SELECT get_dose()')}")
