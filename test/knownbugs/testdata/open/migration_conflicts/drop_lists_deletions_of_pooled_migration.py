"""A migration deletes each copied row by key, through a pool of two connections. The drop must list nothing. The control uses one connection.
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
pool = [server.open_connection() for _ in range(1 if IS_CONTROL else 2)]
for row_id in range(1, 7):
    pool[row_id % len(pool)].run_query(f"DELETE FROM doses WHERE id = {row_id}")
server.run_query("DROP TABLE doses")
listed_keys = [key for (key,) in server.run_query("SELECT row_key FROM mesh_conflicts ORDER BY 1")]
report_result(listed_keys == [], [], listed_keys)
