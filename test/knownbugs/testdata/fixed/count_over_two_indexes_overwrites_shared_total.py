"""scopes.md, "Totals and absent rows": a write to a shared table that uses an aggregate over rows that can be outside the scope is refused.

The condition is an OR of two indexed columns. The laptop's count of 1 replaces the server's 2 on all nodes, without a conflict.
CASE_CONTROL=1 omits the index of the second column.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import count_conflicts, try_statement

server = create_clinic_server(
    "CREATE TABLE totals (id INT PRIMARY KEY, total INT)",
    "INSERT INTO totals VALUES (1, 2)",
    "CALL mesh_set_scope_table('totals', 'shared_writable')",
    "CREATE INDEX by_dose ON visits (dose)",
    *([] if IS_CONTROL else ["CREATE INDEX by_note ON visits (note)"]),
)
laptop = create_north_laptop(server)
try_statement(laptop, "UPDATE totals SET total = (SELECT COUNT(*) FROM visits WHERE dose = 5 OR note = 'SOUTH note')")
sync_checked(laptop, server)
total: str = server.get_value("SELECT total FROM totals")
report_result(total == "2", "total=2 on the server", f"{total=}, conflict_count={count_conflicts(server)}")
