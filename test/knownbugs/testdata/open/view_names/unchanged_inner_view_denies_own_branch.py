"""ALTER VIEW of an inner view to the same query denies the outer view on an account's own older branch (X6). The control omits the ALTER VIEW."""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE stays (id INT PRIMARY KEY)", "CREATE VIEW cohort AS SELECT id FROM stays", "CREATE VIEW report AS SELECT id FROM cohort")
create_account(node, "analyst", "SELECT ON main.report", "EXECUTE ON PROCEDURE main.mesh_branch")
token = log_in(node, "analyst")
run_script(node, token, "CALL mesh_branch('study')")
if not IS_CONTROL:
    node.run_query("ALTER VIEW cohort AS SELECT id FROM stays")
status = run_script(node, token, "SELECT * FROM `main@study`.report")[0]
report_result(status == 200, 200, status)
