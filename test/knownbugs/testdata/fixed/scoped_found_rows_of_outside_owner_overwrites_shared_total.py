"""scopes.md: a write to a shared table can use a read "by the owner key of a row that the node has, or by a unique key that it finds".

FOUND_ROWS() after a query for patients 1 and 2, of which the laptop lacks 2, stores 1 for all nodes. CASE_CONTROL=1 uses COUNT(*), which is refused.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import try_statement

SOURCE: str = "FROM visits WHERE patient_id IN (1, 2)"
server = create_clinic_server("CREATE TABLE totals (id INT PRIMARY KEY, visit_count INT)", "INSERT INTO totals VALUES (1, 2)", "CALL mesh_set_scope_table('totals', 'shared')")
laptop = create_north_laptop(server)
laptop.run_query(f"SELECT SQL_CALC_FOUND_ROWS id {SOURCE} LIMIT 1")
try_statement(laptop, "UPDATE totals SET visit_count = " + (f"(SELECT COUNT(*) {SOURCE})" if IS_CONTROL else "FOUND_ROWS()"))
sync_checked(laptop, server)
visit_count: str = server.get_value("SELECT visit_count FROM totals")
report_result(visit_count == "2", "visit_count=2", f"{visit_count=}")
