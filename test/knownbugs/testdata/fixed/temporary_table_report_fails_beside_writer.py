"""A report that writes only a temporary table fails with error 1213 once another session has changed a table that it has read.

It locks and writes no stored row, so it needs no later snapshot. Beside a steady writer, or during a sync, every retry fails too.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from queries import try_statement

node = Node("a")
node.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY, clinic INT)", "INSERT INTO visits VALUES (1, 1)")
report = node.open_connection()
report.run_query("BEGIN")
report.run_query("SELECT COUNT(*) FROM visits")
if not IS_CONTROL:
    node.run_query("INSERT INTO visits VALUES (2, 1)")
result = try_statement(report, "CREATE TEMPORARY TABLE totals AS SELECT clinic, COUNT(*) AS visit_count FROM visits GROUP BY clinic")
report_result(not isinstance(result, SqlError), "a temporary table with 1 row", result)
