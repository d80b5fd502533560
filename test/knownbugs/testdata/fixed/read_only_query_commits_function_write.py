"""POST /query with read_only, and POST /export, commit the writes of a stored function.

Read_only refuses writes, and the console confirms a write on main. sql-programs.md: a query that calls a function which
writes is itself a write.
Steps: take_ticket() increments a counter. SELECT take_ticket() is sent with read_only, and then as an export. The control's function only reads.
"""

from api import run_script, send_request
from harness import IS_CONTROL, create_cluster, report_result

update = "" if IS_CONTROL else "UPDATE tickets SET number = number + 1;"
(a,) = create_cluster(
    1,
    "CREATE TABLE tickets (id INT PRIMARY KEY, number INT)",
    "INSERT INTO tickets VALUES (1, 0)",
    f"CREATE FUNCTION take_ticket() RETURNS INT BEGIN {update} RETURN (SELECT number FROM tickets); END",
)
run_script(a, a.token, "SELECT take_ticket()", read_only=True)
number_after_query = a.get_value("SELECT number FROM tickets")
send_request(a, a.token, "POST", "export", {"sql": "SELECT take_ticket()"})
number_after_export = a.get_value("SELECT number FROM tickets")
report_result(number_after_query == "0", "number=0 after a read_only request", f"number={number_after_query}, and {number_after_export} after an export")
