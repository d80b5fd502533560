"""An edit between two pages of a client's copy is lost without a conflict if the old table is truncated before its drop.
CASE_CONTROL=1 omits TRUNCATE, and the drop lists the edit (schema-changes.md, "Replacing a table or column").
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(node,) = create_cluster(1, "CREATE TABLE old_doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO old_doses VALUES (1, 1), (2, 2), (3, 3), (4, 4)")
node.set_drop_cutoff()
migration = node.open_connection()
migration.run_query("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)")
rows = migration.run_query("SELECT * FROM old_doses WHERE id < 3")
node.run_query("UPDATE old_doses SET dose = 99 WHERE id = 1")
rows += migration.run_query("SELECT * FROM old_doses WHERE id >= 3 AND id < 5")
migration.run_query("INSERT INTO doses VALUES " + ", ".join(f"({row_id}, {dose})" for row_id, dose in rows))
if not IS_CONTROL:
    migration.run_query("TRUNCATE old_doses")
migration.run_query("DROP TABLE old_doses")
assert_rows_or_conflict(node, "SELECT dose FROM doses WHERE id = 1", [["99"]])
