"""scopes.md, "Totals and absent rows": a write that depends on outside rows is refused.

A cleanup lists all shared doses in a temporary table, removes those that a visit uses by a joined DELETE, and deletes the rest. The laptop deletes the dose
that another clinic uses, on all nodes and without a conflict. CASE_CONTROL=1 deletes with NOT IN over the visits.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import count_conflicts, try_statements

server = create_clinic_server("CREATE TABLE doses (dose INT PRIMARY KEY)", "INSERT INTO doses VALUES (5), (6)", "CALL mesh_set_scope_table('doses', 'shared')")
laptop = create_north_laptop(server)
try_statements(
    laptop,
    "CREATE TEMPORARY TABLE unused SELECT dose FROM doses",
    "DELETE unused FROM unused JOIN visits USING (dose)",
    "DELETE FROM doses WHERE dose NOT IN (SELECT dose FROM visits)" if IS_CONTROL else "DELETE doses FROM doses JOIN unused USING (dose)",
)
sync_checked(laptop, server)
rows: list[list[str]] = server.run_query("SELECT dose FROM doses ORDER BY 1")
report_result(rows == [["5"], ["6"]], "rows=[['5'], ['6']]", f"{rows=}, conflict_count={count_conflicts(server)}")
