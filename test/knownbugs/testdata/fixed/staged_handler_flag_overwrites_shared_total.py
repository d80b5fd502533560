"""scopes.md, "Totals and absent rows": a SELECT ... INTO that finds no row must not decide a write to a shared table.

A NOT FOUND handler's flag passes through a temporary table to a later statement. The laptop's 0 replaces the server's 1, without a conflict.
CASE_CONTROL=1 sets the flag with IF instead of the handler.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import try_statements

HANDLER: str = "" if IS_CONTROL else "DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_found = 0;"
STORE: str = "IF visit_id IS NULL THEN INSERT INTO flags VALUES (0); ELSE INSERT INTO flags VALUES (1); END IF;" if IS_CONTROL else "INSERT INTO flags VALUES (is_found);"
STATEMENTS: list[str] = ["CREATE TEMPORARY TABLE flags (flag INT)", "CALL stage_flag()", "UPDATE totals SET total = (SELECT flag FROM flags)"]
server = create_clinic_server(
    "CREATE TABLE totals (id INT PRIMARY KEY, total INT)",
    "INSERT INTO totals VALUES (1, -1)",
    "CALL mesh_set_scope_table('totals', 'shared')",
    f"CREATE PROCEDURE stage_flag() BEGIN DECLARE visit_id INT; DECLARE is_found INT DEFAULT 1; {HANDLER} SELECT id INTO visit_id FROM visits WHERE dose = 6; {STORE} END",
    *STATEMENTS,
)
laptop = create_north_laptop(server)
try_statements(laptop, *STATEMENTS)
sync_checked(laptop, server)
total: str = server.get_value("SELECT total FROM totals")
report_result(total == "1", "total=1 on the server", f"{total=}")
