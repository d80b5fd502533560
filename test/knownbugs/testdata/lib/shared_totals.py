"""The comparison of a procedure's shared total on a server and on a scoped laptop."""

from clinics import create_clinic_server, create_north_laptop
from harness import report_result
from nodes import sync_checked
from queries import try_statement


def compare_shared_totals(procedure_body: str, *setup: str) -> None:
    """Report whether totals.total keeps the server's result of procedure_body after a laptop has tried to run it. The server first runs setup."""
    server = create_clinic_server(
        "CREATE TABLE totals (id INT PRIMARY KEY, total INT)",
        "INSERT INTO totals VALUES (1, 0)",
        "CALL mesh_set_scope_table('totals', 'shared')",
        *setup,
        f"CREATE PROCEDURE refresh_total() BEGIN {procedure_body} END",
    )
    laptop = create_north_laptop(server)
    server.run_query("CALL refresh_total()")
    expected: str = server.get_value("SELECT total FROM totals")
    sync_checked(laptop, server)
    try_statement(laptop, "CALL refresh_total()")
    sync_checked(laptop, server)
    actual: str = server.get_value("SELECT total FROM totals")
    report_result(actual == expected, f"total={expected} on the server", f"total={actual}")
