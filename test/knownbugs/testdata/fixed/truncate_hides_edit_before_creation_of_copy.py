"""An edit after a copy into a temporary table, and before the creation of the new table, is lost without a conflict if the old table is truncated.
CASE_CONTROL=1 omits TRUNCATE, and the drop lists the edit (schema-changes.md, "Replacing a table or column").
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(node,) = create_cluster(1, "CREATE TABLE old_doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO old_doses VALUES (1, 1), (2, 2), (3, 3), (4, 4)")
node.set_drop_cutoff()
migration = node.open_connection()
migration.run_query("CREATE TEMPORARY TABLE staged_doses SELECT * FROM old_doses")
node.run_query("UPDATE old_doses SET dose = 99 WHERE id = 1")
migration.run_query("CREATE TABLE doses (id INT PRIMARY KEY, dose INT)")
migration.run_query("INSERT INTO doses SELECT * FROM staged_doses")
if not IS_CONTROL:
    migration.run_query("TRUNCATE old_doses")
migration.run_query("DROP TABLE old_doses")
assert_rows_or_conflict(node, "SELECT dose FROM doses WHERE id = 1", [["99"]])
