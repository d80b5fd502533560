"""scopes.md, "Totals and absent rows": a write that depends on outside rows is refused.

One connection copies the visits to a node-local table, and the next stores its count in a shared table. The laptop's 1 replaces the server's 2.
CASE_CONTROL=1 uses one connection.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result
from nodes import sync_checked
from queries import try_statement

server = create_clinic_server(
    "CREATE TABLE totals (id INT PRIMARY KEY, total INT)",
    "INSERT INTO totals VALUES (1, 2)",
    "CALL mesh_set_scope_table('totals', 'shared')",
    "CREATE TABLE copied (id INT PRIMARY KEY) COMMENT 'mesh:local'",
)
laptop = create_north_laptop(server)
laptop.run_query("INSERT INTO copied SELECT id FROM visits")
try_statement(laptop if IS_CONTROL else laptop.open_connection(), "UPDATE totals SET total = (SELECT COUNT(*) FROM copied)")
sync_checked(laptop, server)
total: str = server.get_value("SELECT total FROM totals")
report_result(total == "2", "total=2 on the server", f"{total=}")
