"""A client converts one of four rows into a new table. A drop by another connection must list a later edit of that row."""

from harness import assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 5), (2, 0), (3, 0), (4, 0)")
server.set_drop_cutoff()
server.run_query("CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))")
client = server.open_connection()
for row_id, grams in client.run_query("SELECT * FROM doses WHERE grams > 0"):
    client.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {grams} * 1000, 'mg')")
server.open_connection().run_query("UPDATE doses SET grams = 7 WHERE id = 1")
server.run_query("DROP TABLE doses")
assert_rows_or_conflict(server, "SELECT amount FROM amounts WHERE code = 'D1'", [["7000"]])
