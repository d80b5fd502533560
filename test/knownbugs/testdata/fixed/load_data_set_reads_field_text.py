"""In the SET of LOAD DATA, a column has its typed value, as in MySQL and MariaDB (import-export.md).

Steps: load two INT columns, and SET a third to their GREATEST and a fourth to their comparison. meshdb substitutes each field's text for the
column, so it compares '100' with '90' as strings, and stores wrong values without a warning. CASE_CONTROL=1 casts the operands.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from queries import LoadDataConnection

node = Node("clinic")
node.run_query("CREATE TABLE doses (id INT PRIMARY KEY, given INT, allowed INT, highest INT, is_overdose INT)")
given, allowed = ("CAST(given AS SIGNED)", "CAST(allowed AS SIGNED)") if IS_CONTROL else ("given", "allowed")
try:
    LoadDataConnection(node.sql_port, node.token).load_data(
        "LOAD DATA LOCAL INFILE 'doses.csv' INTO TABLE doses FIELDS TERMINATED BY ',' (id, given, allowed) " f"SET highest = GREATEST({given}, {allowed}), is_overdose = {given} > {allowed}",
        b"1,100,90\n2,5,20\n",
    )
except SqlError as error:
    report_result(error.args[0] == 1235, "the rows, or error 1235", error)
expected, actual = [["100", "1"], ["20", "0"]], node.run_query("SELECT highest, is_overdose FROM doses ORDER BY id")
report_result(actual == expected, f"(highest, is_overdose)={expected}", actual)
