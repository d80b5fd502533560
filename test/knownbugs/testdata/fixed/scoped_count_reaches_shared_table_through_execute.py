"""A scoped laptop's count replaces a shared total if EXECUTE ... USING passes the variable. Every node shows 1 instead of 2, without a conflict.

The control names the variable in the UPDATE, which is refused.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, assert_rows_or_conflict, sync_nodes
from queries import try_statements

server = create_clinic_server("CREATE TABLE totals (id INT PRIMARY KEY, visit_count INT)", "CALL mesh_set_scope_table('totals', 'shared')", "INSERT INTO totals VALUES (1, 2)")
laptop = create_north_laptop(server)
laptop.run_query("PREPARE set_total FROM 'UPDATE totals SET visit_count = ? WHERE id = 1'")
try_statements(laptop, "SET @total = (SELECT COUNT(*) FROM visits)", "UPDATE totals SET visit_count = @total WHERE id = 1" if IS_CONTROL else "EXECUTE set_total USING @total")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT visit_count FROM totals", [["2"]])
