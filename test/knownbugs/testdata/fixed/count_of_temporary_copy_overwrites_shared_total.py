"""scopes.md, "Totals and absent rows": a write to a shared table that depends on outside rows is refused.

A laptop copies its visits to a temporary table, and stores that table's count for all nodes. CASE_CONTROL=1 counts the visits directly.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import try_statement

server = create_clinic_server("CREATE TABLE totals (id INT PRIMARY KEY, visit_count INT)", "INSERT INTO totals VALUES (1, 2)", "CALL mesh_set_scope_table('totals', 'shared')")
laptop = create_north_laptop(server)
laptop.run_query("CREATE TEMPORARY TABLE copied SELECT id FROM visits")
try_statement(laptop, f"UPDATE totals SET visit_count = (SELECT COUNT(*) FROM {'visits' if IS_CONTROL else 'copied'})")
sync_checked(laptop, server)
visit_count: str = server.get_value("SELECT visit_count FROM totals")
report_result(visit_count == "2", "visit_count=2", f"{visit_count=}")
