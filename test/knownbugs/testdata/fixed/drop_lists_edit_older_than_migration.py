"""One connection scans doses, and a row is then edited. A later migration reads each row by key, fills a new column and drops the old one.
The copy has the edit, so the drop must open no conflict. The control omits the scan.
"""

from harness import IS_CONTROL, create_cluster, report_result

(server,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 1), (2, 2), (3, 3), (4, 4)")
if not IS_CONTROL:
    server.open_connection().run_query("SELECT * FROM doses")
server.run_query("UPDATE doses SET grams = 9 WHERE id = 1")
server.set_drop_cutoff()
migration = server.open_connection()
migration.run_query("ALTER TABLE doses ADD milligrams INT")
for (row_id,) in migration.run_query("SELECT id FROM doses"):
    ((grams,),) = migration.run_query(f"SELECT grams FROM doses WHERE id = {row_id}")
    migration.run_query(f"UPDATE doses SET milligrams = {int(grams) * 1000} WHERE id = {row_id}")
migration.run_query("ALTER TABLE doses DROP COLUMN grams")
conflicts = server.run_query("SELECT kind, table_name, row_key FROM mesh_conflicts")
report_result(conflicts == [], "no conflict", f"{conflicts}, rows={server.run_query('SELECT * FROM doses')}")
