"""A restored node answers no SQL without its acknowledged rows.

Steps: a stopped laptop's directory is copied. The laptop then writes a row and syncs. The copy is served with no peer in reach.
CASE_CONTROL=1 makes the copy with `meshdb backup`.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, attach_node, copy_node, run_checked, start_without_sql, sync_checked, wait_until
from queries import try_statement

clinic = Server("clinic")
clinic.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
laptop = Node("laptop", clinic)
laptop.stop_process()
if IS_CONTROL:
    run_checked(laptop, "backup", (copy := attach_node("laptop", "copy")).directory)
else:
    copy = copy_node(laptop, "copy")
laptop.start_process()
laptop.run_query("INSERT INTO visits VALUES (1)")
sync_checked(laptop, clinic)
laptop.stop_process()
start_without_sql(copy)
wait_until(lambda: not isinstance(try_statement(copy, "SELECT * FROM visits"), SqlError))
rows = try_statement(copy, "SELECT * FROM visits")
report_result(isinstance(rows, SqlError) or rows == [["1"]], "a refusal or the row", rows)
