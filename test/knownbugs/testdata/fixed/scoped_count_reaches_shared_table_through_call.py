"""A scoped laptop's count still replaces a shared total if it passes through a procedure's argument, an OUT parameter, a function that SET calls, or a function in VALUES.

docs/concepts/scopes.md says that such a write is refused, also through functions, procedures and variables. Each total gets 1 instead of 2 on every node, without a conflict.
The control writes on a full laptop.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, Node, report_result, sync_nodes
from queries import count_conflicts, try_statements

server = create_clinic_server(
    "CREATE TABLE totals (id INT PRIMARY KEY, visit_count INT)",
    "CALL mesh_set_scope_table('totals', 'shared')",
    "INSERT INTO totals VALUES (1, 2), (2, 2), (3, 2), (4, 2)",
    "CREATE PROCEDURE set_total(total_id INT, total INT) UPDATE totals SET visit_count = total WHERE id = total_id",
    "CREATE PROCEDURE get_total(OUT total INT) SELECT COUNT(*) INTO total FROM visits",
    "CREATE FUNCTION count_visits() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM visits)",
)
laptop = Node("laptop", server) if IS_CONTROL else create_north_laptop(server)
for statements in (
    ["CALL set_total(1, (SELECT COUNT(*) FROM visits))"],
    ["CALL get_total(@total)", "UPDATE totals SET visit_count = @total WHERE id = 2"],
    ["SET @total = count_visits()", "UPDATE totals SET visit_count = @total WHERE id = 3"],
    ["SET @total = (SELECT COUNT(*) FROM visits)", "CALL set_total(4, @total)"],
    ["INSERT INTO totals VALUES (5, count_visits())"],
):
    try_statements(laptop.open_connection(), *statements)
sync_nodes(laptop, server)
wrong_rows = server.run_query("SELECT * FROM totals WHERE visit_count <> 2")
report_result(not wrong_rows or count_conflicts(server) >= len(wrong_rows), "visit_count=2 in each row, or conflicts", f"wrong_rows={wrong_rows}")
