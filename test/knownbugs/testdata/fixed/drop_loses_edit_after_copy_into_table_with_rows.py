"""A client reads a table, and writes converted rows to one that already has rows. A drop by another connection loses a later edit without a conflict."""

from harness import assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))", "INSERT INTO amounts VALUES ('X', 1, 'mg')")
server.commit_statements("CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 5), (2, 6)")
server.set_drop_cutoff()
client = server.open_connection()
for row_id, grams in client.run_query("SELECT * FROM doses"):
    client.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {grams} * 1000, 'mg')")
server.open_connection().run_query("UPDATE doses SET grams = 7 WHERE id = 1")
server.run_query("DROP TABLE doses")
assert_rows_or_conflict(server, "SELECT amount FROM amounts WHERE code = 'D1'", [["7000"]])
