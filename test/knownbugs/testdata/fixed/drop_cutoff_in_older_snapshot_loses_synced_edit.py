"""A client that sets the cutoff before its copy, but inside an open transaction, loses a synced edit without a conflict.

Promise: with `SET mesh_drop_cutoff = 'now'` before the copy, a write that the copy misses is a `schema` conflict.
Under autocommit = 0, the default of Python's drivers, an earlier SELECT has opened a snapshot. The copy reads that, and the cutoff is later.

In the control the transaction ends before the SET.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from queries import try_statement

server, laptop = create_cluster(
    2, "CREATE TABLE old_doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO old_doses VALUES (1, 1)", "CREATE TABLE doses (id INT PRIMARY KEY, milligrams INT)"
)
migration = server.open_connection()
migration.run_query("SET autocommit = 0")
migration.run_query("SELECT COUNT(*) FROM old_doses")
laptop.run_query("UPDATE old_doses SET grams = 9 WHERE id = 1")
sync_nodes(server, laptop)
if IS_CONTROL:
    migration.run_query("COMMIT")
try_statement(migration, "SET mesh_drop_cutoff = 'now'")
for row_id, grams in migration.run_query("SELECT id, grams FROM old_doses"):
    migration.run_query(f"INSERT INTO doses VALUES ({row_id}, {int(grams) * 1000})")
migration.run_query("COMMIT")
# The leading space keeps the harness from setting mesh_drop_cutoff.
migration.run_query(" DROP TABLE old_doses")
assert_rows_or_conflict(server, "SELECT * FROM doses", [["1", "9000"]])
