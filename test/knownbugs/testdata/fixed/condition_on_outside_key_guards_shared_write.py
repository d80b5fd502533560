"""scopes.md, "Totals and absent rows": a write to a shared table needs a unique key that the node finds.

A procedure deletes a shared row if no visit has a key. Another scope has that visit. CASE_CONTROL=1 puts the test into the DELETE.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import try_statement

IS_ABSENT: str = "NOT EXISTS (SELECT 1 FROM visits WHERE id = 20)"
BODY: str = f"DELETE FROM reminders WHERE {IS_ABSENT}" if IS_CONTROL else f"IF {IS_ABSENT} THEN DELETE FROM reminders; END IF"
server = create_clinic_server(
    "CREATE TABLE reminders (id INT PRIMARY KEY)",
    "INSERT INTO reminders VALUES (20)",
    "CALL mesh_set_scope_table('reminders', 'shared_writable')",
    f"CREATE PROCEDURE delete_reminder() BEGIN {BODY}; END",
)
laptop = create_north_laptop(server)
try_statement(laptop, "CALL delete_reminder()")
sync_checked(laptop, server)
rows: list[list[str]] = server.run_query("SELECT id FROM reminders")
report_result(rows == [["20"]], "rows=[['20']]", f"{rows=}")
