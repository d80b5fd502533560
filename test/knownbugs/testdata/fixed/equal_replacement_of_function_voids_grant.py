"""A server runs two CREATE OR REPLACE FUNCTION with a GRANT between them; a laptop has run only the second. The sync removes the grant.

sql-accounts: "CREATE OR REPLACE FUNCTION keeps them". Nobody runs DROP. In the control the laptop runs nothing.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

DEFINITION = "CREATE OR REPLACE FUNCTION get_dose() RETURNS TEXT RETURN '{}-VERSION'"
a, b = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY)")
if not IS_CONTROL:
    b.run_query(DEFINITION.format("SECOND"))
a.run_query(DEFINITION.format("FIRST"))
create_account(a, "nurse", "SELECT ON main.visits", "EXECUTE ON FUNCTION main.get_dose")
a.run_query(DEFINITION.format("SECOND"))
sync_nodes(a, b)
response = run_script(a, log_in(a, "nurse"), "SELECT get_dose()")[1]
report_result("SECOND-VERSION" in response, "SECOND-VERSION", (response, list_conflicts(a)))
