"""On a scoped laptop, INSERT IGNORE ... SELECT ... ORDER BY stores the scope's greatest value in a shared table as that of all clinics.

Promise: a scoped node refuses a statement that stores a total over the scope. IGNORE keeps the first row of each key, as ORDER BY ... LIMIT 1 does.

In the control the statement uses MAX.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result, sync_nodes
from queries import try_statement

server = create_clinic_server("CREATE TABLE greatest_doses (id INT PRIMARY KEY, dose INT)", "CALL mesh_set_scope_table('greatest_doses', 'shared')")
laptop = create_north_laptop(server)
query = "SELECT 1, MAX(dose) FROM visits" if IS_CONTROL else "SELECT 1, dose FROM visits ORDER BY dose DESC"
try_statement(laptop, f"INSERT IGNORE INTO greatest_doses {query}")
sync_nodes(laptop, server)
rows = server.run_query("SELECT dose FROM greatest_doses")
report_result(rows in ([], [["6"]]), "[] or [['6']]", rows)
