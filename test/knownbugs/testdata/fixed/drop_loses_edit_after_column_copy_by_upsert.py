"""An upsert fills an added column from an old one, a user then edits the old one, and it is dropped. The drop must list that edit.

The control fills the column by UPDATE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 5), (2, 6), (3, 7)")
server.set_drop_cutoff()
migration = server.open_connection()
migration.run_query("ALTER TABLE doses ADD COLUMN milligrams INT")
upsert = "INSERT INTO doses (id, milligrams) SELECT id, grams * 1000 FROM doses AS old ON DUPLICATE KEY UPDATE milligrams = VALUES(milligrams)"
migration.run_query("UPDATE doses SET milligrams = grams * 1000" if IS_CONTROL else upsert)
server.run_query("UPDATE doses SET grams = 9 WHERE id = 1")
migration.run_query("ALTER TABLE doses DROP COLUMN grams")
assert_rows_or_conflict(server, "SELECT milligrams FROM doses WHERE id = 1", [["9000"]])
