"""After the upgrade, reverting a CREATE OR REPLACE FUNCTION of format 4 removes the grants that held before and after that commit (H10, O9).

The control replaces the function after the upgrade. MESHDB_FORMAT_4 is the path of the earlier release.
"""

import os

import harness
from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result
from nodes import restart_node

REPLACEMENT: str = "CREATE OR REPLACE FUNCTION get_dose() RETURNS TEXT RETURN 'SECOND-VERSION'"
current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_4"]
(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE FUNCTION get_dose() RETURNS TEXT RETURN 'FIRST-VERSION'")
create_account(a, "nurse", "SELECT ON main.visits", "EXECUTE ON FUNCTION main.get_dose")
commit: str = "" if IS_CONTROL else a.commit_statements(REPLACEMENT)
harness.BINARY = current_binary
restart_node(a)
commit = commit or a.commit_statements(REPLACEMENT)
if "SECOND-VERSION" not in run_script(a, log_in(a, "nurse"), "SELECT get_dose()")[1]:
    raise RuntimeError("get_dose is not callable before the revert")
a.run_query(f"CALL mesh_revert('{commit}')")
response: str = run_script(a, log_in(a, "nurse"), "SELECT get_dose()")[1]
report_result("FIRST-VERSION" in response, "FIRST-VERSION", response)
