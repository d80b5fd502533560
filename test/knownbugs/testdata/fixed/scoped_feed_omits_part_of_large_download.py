"""The consumer of the change feed must end with the node's tables, or get status 410 (docs/concepts/past-and-changes.md).

A consumer copies the tables of a scoped laptop and takes a cursor. The laptop's next download has about 90 MiB of changes as JSON, which
must expire the cursor. The feed instead returns the first 64 MiB of them, and then an empty page with status 200.
The control makes one small download first, after which the same large one gives status 410.
"""

from api import apply_feed
from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, sync_checked

ROW_COUNT = 9000
server = Server("server")
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, notes TEXT)", "CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")
laptop = join_scoped_node("laptop", server, "north")
copy, cursor = {}, laptop.get_value("SELECT mesh_change_cursor()")
if IS_CONTROL:
    server.run_query("INSERT INTO patients VALUES (0, 1, '')")
    sync_checked(laptop, server)
for first_id in range(1, ROW_COUNT, 1000):
    server.run_query("INSERT INTO patients VALUES " + ", ".join(f"({row_id}, 1, REPEAT('n', 10000))" for row_id in range(first_id, first_id + 1000)))
sync_checked(laptop, server)
cursor = apply_feed(laptop, cursor, copy)
row_count = int(laptop.get_value("SELECT COUNT(*) FROM patients"))
report_result(cursor is None or len(copy) == row_count, f"status 410, or a copy of {row_count} rows", "status 410" if cursor is None else f"status 200 and a copy of {len(copy)} rows")
