"""A column's copy misses an edit, and a REPLACE then writes that row again with the stale new column. The old column's drop omits the edit.

The control has no REPLACE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 5), (2, 6)")
server.set_drop_cutoff()
server.commit_statements("ALTER TABLE doses ADD milligrams INT", "UPDATE doses SET milligrams = grams * 1000")
server.open_connection().run_query("UPDATE doses SET grams = 9 WHERE id = 1")
if not IS_CONTROL:
    server.run_query("REPLACE INTO doses SELECT * FROM doses WHERE id = 1")
server.run_query("ALTER TABLE doses DROP grams")
assert_rows_or_conflict(server, "SELECT milligrams FROM doses WHERE id = 1", [["9000"]])
