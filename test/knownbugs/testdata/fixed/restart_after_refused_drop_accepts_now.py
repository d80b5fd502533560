"""After a refused drop, a new process accepts mesh_drop_cutoff = 'now', and the drop discards a synced edit without a conflict.

Promise: 'now' is refused for an hour after a refused drop, because the migration's copy can be older.
Each `meshdb sql` on a stopped node is a new process, so it never refuses.

In the control the node keeps running.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import run_logged

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, grams INT)", "INSERT INTO prescriptions VALUES (1, 1)")
server.commit_statements("ALTER TABLE prescriptions ADD milligrams INT", "UPDATE prescriptions SET milligrams = grams * 1000")
laptop.run_query("UPDATE prescriptions SET grams = 9 WHERE id = 1")
sync_nodes(server, laptop)
if not IS_CONTROL:
    server.stop_process()
if run_logged(server, "sql", "ALTER TABLE prescriptions DROP grams").returncode:
    run_logged(server, "sql", "SET mesh_drop_cutoff = 'now'; ALTER TABLE prescriptions DROP grams")
if not IS_CONTROL:
    server.start_process()
assert_rows_or_conflict(server, "SELECT * FROM prescriptions", [["1", "9", "1000"]], [["1", "9000"]])
