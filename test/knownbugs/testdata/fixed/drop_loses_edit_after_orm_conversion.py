"""An ORM reads whole rows and writes a converted column. Another connection edits the old column, and a third drops it. The edit is lost without a conflict.

The control converts the column with one UPDATE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(20), grams INT)", "INSERT INTO prescriptions VALUES (1, 'a', 5), (2, 'b', 6)")
server.set_drop_cutoff()
server.run_query("ALTER TABLE prescriptions ADD milligrams INT")
if IS_CONTROL:
    server.run_query("UPDATE prescriptions SET milligrams = grams * 1000")
else:
    for row_id, _, grams, _ in server.run_query("SELECT id, drug, grams, milligrams FROM prescriptions"):
        server.run_query(f"UPDATE prescriptions SET milligrams = {int(grams) * 1000} WHERE id = {row_id}")
server.open_connection().run_query("UPDATE prescriptions SET grams = 7 WHERE id = 1")
server.open_connection().run_query("ALTER TABLE prescriptions DROP grams")
assert_rows_or_conflict(server, "SELECT milligrams FROM prescriptions WHERE id = 1", [["7000"]])
