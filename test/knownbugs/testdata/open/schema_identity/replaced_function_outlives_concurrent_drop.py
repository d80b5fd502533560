"""One node drops a function while another runs CREATE OR REPLACE. The replacement stays, and no conflict reports the drop (B6, C6).

In the control nobody replaces it.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import get_error_code, list_conflicts

a, b = create_cluster(2, "CREATE FUNCTION get_dose() RETURNS INT RETURN 1")
if not IS_CONTROL:
    b.run_query("CREATE OR REPLACE FUNCTION get_dose() RETURNS INT RETURN 2")
a.run_query("DROP FUNCTION get_dose")
sync_nodes(a, b)
error_code, conflicts = get_error_code(a, "SELECT get_dose()"), list_conflicts(a)
report_result(error_code is not None or bool(conflicts), "no function, or a conflict", (error_code, conflicts))
