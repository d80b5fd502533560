"""One connection scans doses and writes converted rows to a table with rows. A laptop's edit arrives. The connection then deletes the copied rows by key,
and drops doses. The drop must list the edit. The control omits that step.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2,
    "CREATE TABLE doses (id INT PRIMARY KEY, grams INT, is_copied INT DEFAULT 0)",
    "INSERT INTO doses (id, grams) VALUES (1, 1), (2, 2), (3, 3), (4, 4)",
    "CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9), is_checked INT)",
    "INSERT INTO amounts VALUES ('Z', 0, 'mg', 0)",
)
server.set_drop_cutoff()
for row_id, grams, _ in server.run_query("SELECT * FROM doses"):
    server.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {int(grams) * 1000}, 'mg', 0)")
laptop.run_query("UPDATE doses SET grams = 9 WHERE id = 1")
sync_nodes(server, laptop)
if not IS_CONTROL:
    server.commit_statements(*(f"DELETE FROM doses WHERE id = {row_id}" for row_id in range(1, 5)))
server.run_query("DROP TABLE doses")
assert_rows_or_conflict(server, "SELECT amount FROM amounts WHERE code = 'D1'", [["9000"]])
