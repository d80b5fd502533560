"""One connection scans a table, writes converted rows to one that has rows, counts the old rows with the copy's condition, and drops the table.

A laptop's edit that arrives between the copy and the count must be listed. The control does not count.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

server, laptop = create_cluster(
    2,
    "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)",
    "INSERT INTO doses VALUES (1, 5), (2, 6), (3, 7), (4, 8), (5, 9), (6, -1)",
    "CREATE TABLE amounts (code VARCHAR(9) PRIMARY KEY, amount INT, unit VARCHAR(9))",
    "INSERT INTO amounts VALUES ('X', 1, 'mg')",
)
server.set_drop_cutoff()
laptop.run_query("UPDATE doses SET grams = 70 WHERE id = 1")
migration = server.open_connection()
for row_id, grams in migration.run_query("SELECT id, grams FROM doses WHERE grams > 0"):
    migration.run_query(f"INSERT INTO amounts VALUES ('D{row_id}', {grams} * 1000, 'mg')")
sync_nodes(server, laptop)
if not IS_CONTROL:
    migration.run_query("SELECT COUNT(*) FROM doses WHERE grams > 0")
migration.run_query("DROP TABLE doses")
amount, conflicts = server.get_value("SELECT amount FROM amounts WHERE code = 'D1'"), list_conflicts(server)
report_result(amount == "70000" or ["schema", "doses", "[1]"] in conflicts, "70000, or a conflict for doses [1]", (amount, conflicts))
