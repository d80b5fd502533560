"""A client reads a table on one connection, and writes converted rows to a table with other columns on another. The drop loses a later edit without a conflict.

The control uses one connection.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 5), (2, 6)")
server.set_drop_cutoff()
server.run_query("CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))")
reader = server.open_connection()
writer = reader if IS_CONTROL else server.open_connection()
for row_id, grams in reader.run_query("SELECT * FROM doses"):
    writer.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {grams} * 1000, 'mg')")
server.open_connection().run_query("UPDATE doses SET grams = 7 WHERE id = 1")
server.run_query("DROP TABLE doses")
assert_rows_or_conflict(server, "SELECT amount FROM amounts WHERE code = 'D1'", [["7000"]])
