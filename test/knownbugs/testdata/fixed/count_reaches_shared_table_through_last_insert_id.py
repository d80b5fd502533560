"""A scoped laptop's count replaces a shared total if LAST_INSERT_ID passes it on. Every node shows 1 instead of 2, without a conflict.

The control passes it in a variable, which is refused.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict, sync_nodes
from queries import try_statements

server = create_clinic_server("CREATE TABLE totals (id INT PRIMARY KEY, visit_count INT)", "CALL mesh_set_scope_table('totals', 'shared')", "INSERT INTO totals VALUES (1, 2)")
laptop = create_north_laptop(server)
query, total = ("SELECT COUNT(*) INTO @total FROM visits", "@total") if IS_CONTROL else ("SELECT LAST_INSERT_ID(COUNT(*)) FROM visits", "LAST_INSERT_ID()")
try_statements(laptop, query, f"UPDATE totals SET visit_count = {total} WHERE id = 1")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT visit_count FROM totals", [["2"]])
