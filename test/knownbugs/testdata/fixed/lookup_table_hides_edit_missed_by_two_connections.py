"""A client reads doses on one connection and fills an empty table on another, which has read a lookup table. The drop must list a later edit.
The control omits the query of the lookup table.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE units (id INT PRIMARY KEY, name VARCHAR(9))",
    "INSERT INTO units VALUES (1, 'mg')",
    "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)",
    "INSERT INTO doses VALUES (1, 1), (2, 2), (3, 3), (4, 4)",
    "CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))",
)
server.set_drop_cutoff()
reader, writer = server.open_connection(), server.open_connection()
if not IS_CONTROL:
    writer.run_query("SELECT * FROM units")
for row_id, grams in reader.run_query("SELECT * FROM doses"):
    writer.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {int(grams) * 1000}, 'mg')")
laptop.run_query("UPDATE doses SET grams = 9 WHERE id = 1")
sync_nodes(server, laptop)
writer.run_query("DROP TABLE doses")
assert_rows_or_conflict(server, "SELECT amount FROM amounts WHERE code = 'D1'", [["9000"]])
