"""Every write is shown, is in a conflict, or was replaced by somebody who saw it.

A server changes a dose from text to INT, while a laptop writes '5 mg'. After a sync the cell shows NULL, and a `schema` conflict holds the text. The next migration
makes the column NOT NULL, as Django and Rails do: `UPDATE ... WHERE dose IS NULL`, and MODIFY. That discards the text and closes the conflict, although nobody
has listed it. The control syncs after both migrations.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

EXPECTED = "a conflict that holds '5 mg'"
server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose VARCHAR(10))", "INSERT INTO prescriptions VALUES (1, '10')")
laptop.run_query("UPDATE prescriptions SET dose = '5 mg'")
server.run_query("ALTER TABLE prescriptions MODIFY dose INT")
if not IS_CONTROL:
    sync_nodes(server, laptop)
try:
    server.commit_statements("UPDATE prescriptions SET dose = 0 WHERE dose IS NULL", "ALTER TABLE prescriptions MODIFY dose INT NOT NULL")
except SqlError:
    pass
sync_nodes(server, laptop)
details = server.run_query("SELECT detail FROM mesh_conflicts")
report_result("5 mg" in str(details), EXPECTED, f"rows={server.run_query('SELECT * FROM prescriptions')}, conflict_count={len(details)}")
