"""A migration converts a column through a temporary table. An edit of the old column between the copy and the drop is lost without a conflict.

The control converts the column directly.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE prescriptions (id INT PRIMARY KEY, grams INT)", "INSERT INTO prescriptions VALUES (1, 5), (2, 6)")
server.set_drop_cutoff()
server.run_query("ALTER TABLE prescriptions ADD milligrams INT")
if IS_CONTROL:
    server.run_query("UPDATE prescriptions SET milligrams = grams * 1000")
else:
    server.run_query("CREATE TEMPORARY TABLE converted AS SELECT id, grams * 1000 AS amount FROM prescriptions")
    server.run_query("UPDATE prescriptions JOIN converted USING (id) SET milligrams = amount")
server.open_connection().run_query("UPDATE prescriptions SET grams = 7 WHERE id = 1")
server.run_query("ALTER TABLE prescriptions DROP grams")
assert_rows_or_conflict(server, "SELECT milligrams FROM prescriptions WHERE id = 1", [["7000"]])
