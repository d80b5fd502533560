"""`import` must not say that nothing was stored when it has stored rows.

Steps: import 2 rows into a node-local table. The rows are stored, and the command prints "The file has no rows; nothing was committed.",
so an operator who repeats it gets each row twice. CASE_CONTROL=1 leaves the table replicated.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import run_logged

node = Node("clinic")
node.run_query("CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, message VARCHAR(40))")
if not IS_CONTROL:
    node.run_query("CALL mesh_set_local('outbox')")
with open(node.directory + ".csv", "w") as file:
    file.write("message\nfirst\nsecond\n")
output = run_logged(node, "import", "outbox", node.directory + ".csv").stdout.strip()
row_count = int(node.get_value("SELECT COUNT(*) FROM outbox"))
report_result(row_count == 0 or "no rows" not in output, "a report of the stored rows", f"row_count={row_count}, {output!r}")
