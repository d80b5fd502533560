"""A column's copy misses an edit. The row is then deleted or truncated, and reloaded with the stale new column. The old column's drop omits the edit.

The control neither removes nor reloads the row.
"""

from harness import IS_CONTROL, create_cluster, report_result

(server,) = create_cluster(1)
editor = server.open_connection()
actual = []
for table, removal in (("doses", "DELETE FROM doses WHERE id = 1"), ("orders", "TRUNCATE TABLE orders")):
    server.commit_statements(f"CREATE TABLE {table} (id INT PRIMARY KEY, grams INT)", f"INSERT INTO {table} VALUES (1, 5), (2, 6)")
    server.set_drop_cutoff()
    server.commit_statements(f"ALTER TABLE {table} ADD milligrams INT", f"UPDATE {table} SET milligrams = grams * 1000")
    editor.run_query(f"UPDATE {table} SET grams = 9 WHERE id = 1")
    if not IS_CONTROL:
        server.commit_statements(removal, f"INSERT INTO {table} VALUES (1, 9, 5000)")
    server.run_query(f"ALTER TABLE {table} DROP grams")
    actual.append((server.get_value(f"SELECT milligrams FROM {table} WHERE id = 1"), server.get_value(f"SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = '{table}'")))
report_result(all(value == "9000" or conflict_count != "0" for value, conflict_count in actual), "9000 or a conflict for each table", actual)
