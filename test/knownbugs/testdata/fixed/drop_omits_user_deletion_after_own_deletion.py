"""One connection scans a table, writes converted rows to one that has rows, deletes one invalid old row, and drops the table.

A user's deletion on another connection after the scan must be listed.
In the control the migration deletes nothing.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(server,) = create_cluster(
    1,
    "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)",
    "INSERT INTO doses VALUES (1, 5), (2, 6), (3, 7), (4, 8), (5, 9), (6, -1)",
    "CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))",
    "INSERT INTO amounts VALUES ('X', 1, 'mg')",
)
server.set_drop_cutoff()
migration = server.open_connection()
for row_id, grams in migration.run_query("SELECT id, grams FROM doses WHERE grams > 0"):
    migration.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {grams} * 1000, 'mg')")
server.run_query("DELETE FROM doses WHERE id = 2")
if not IS_CONTROL:
    migration.run_query("DELETE FROM doses WHERE id = 6")
migration.run_query("DROP TABLE doses")
copies, conflicts = server.run_query("SELECT * FROM amounts WHERE code = 'D2'"), list_conflicts(server)
report_result(not copies or ["schema", "doses", "[2]"] in conflicts, "no row D2, or a conflict for doses [2]", (copies, conflicts))
