"""On a branch, a drop with a cutoff discards another connection's later write, and the merge lists no conflict.

Promise: a cutoff that is set applies on branches, and every later write is a `schema` conflict unless the dropping connection made it.

In the control both connections use main.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, print_line
from queries import try_statement

server, _ = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, grams INT)", "INSERT INTO prescriptions VALUES (1, 1)")
server.run_query("CALL mesh_branch('analysis')")
migration, application = server.open_connection(), server.open_connection()
if not IS_CONTROL:
    for connection in migration, application:
        connection.run_query("USE `main@analysis`")
try_statement(migration, "SET mesh_drop_cutoff = 'now'")
migration.run_query("ALTER TABLE prescriptions ADD milligrams INT")
migration.run_query("UPDATE prescriptions SET milligrams = grams * 1000")
application.run_query("UPDATE prescriptions SET grams = 9 WHERE id = 1")
# The leading space keeps the harness from setting mesh_drop_cutoff.
migration.run_query(" ALTER TABLE prescriptions DROP grams")
print_line("conflicts after the drop:", migration.run_query("SELECT kind, row_key FROM mesh_conflicts"))
try_statement(server, "CALL mesh_merge('analysis')")
assert_rows_or_conflict(server, "SELECT * FROM prescriptions", [["1", "9", "1000"]], [["1", "9000"]])
