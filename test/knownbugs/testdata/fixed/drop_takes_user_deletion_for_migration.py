"""After a copy, a user edits one row of the new table and deletes row 1 of the old one. The migration clears the rest in batches on a new connection.
The drop must list row 1 only, whose copy is still shown. The control omits the user's edit.
"""

from harness import IS_CONTROL, create_cluster, report_result

(server,) = create_cluster(
    1,
    "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)",
    "INSERT INTO doses VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6)",
    "CREATE TABLE amounts (code INT PRIMARY KEY, amount INT, is_checked INT)",
    "INSERT INTO amounts SELECT id + 100, grams * 1000, 0 FROM doses",
)
server.set_drop_cutoff()
user, migration = server.open_connection(), server.open_connection()
if not IS_CONTROL:
    user.run_query("UPDATE amounts SET is_checked = 1 WHERE code = 105")
user.run_query("DELETE FROM doses WHERE id = 1")
for upper_id in (4, 9):
    migration.run_query(f"DELETE FROM doses WHERE id < {upper_id}")
migration.run_query("DROP TABLE doses")
listed_keys = [key for (key,) in server.run_query("SELECT row_key FROM mesh_conflicts ORDER BY 1")]
report_result(listed_keys == ["[1]"], ["[1]"], listed_keys)
