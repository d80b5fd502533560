"""One connection copies a table into one with rows, and scans it again for each batch. A user edits a copied row between two batches.

The drop loses that edit without a conflict. In the control, the edit follows the last batch.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(
    1,
    "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)",
    "INSERT INTO doses VALUES (1, 5), (2, 6), (3, 7), (4, 8)",
    "CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))",
    "INSERT INTO amounts VALUES ('X', 1, 'mg')",
)
server.set_drop_cutoff()
migration = server.open_connection()
for batch, condition in enumerate(["grams < 7", "grams BETWEEN 7 AND 8"]):
    for row_id, grams in migration.run_query(f"SELECT id, grams FROM doses WHERE {condition}"):
        migration.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {grams} * 1000, 'mg')")
    if batch == (1 if IS_CONTROL else 0):
        server.run_query("UPDATE doses SET grams = 70 WHERE id = 1")
migration.run_query("DROP TABLE doses")
assert_rows_or_conflict(server, "SELECT amount FROM amounts WHERE code = 'D1'", [["70000"]])
