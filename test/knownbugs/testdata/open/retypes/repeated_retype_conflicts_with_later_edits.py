"""Two nodes run the same two retypes, and one then edits a row and deletes another. The other's conversion conflicts with the deletion.

With CASE_CONTROL=1, only one node runs the migration.
"""

import os

from harness import create_cluster, report_result, sync_nodes

MIGRATION = ["ALTER TABLE visits MODIFY day DATE", "ALTER TABLE visits MODIFY day VARCHAR(30)"]

server, laptop = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY, day DATETIME)", "INSERT INTO visits VALUES (1, '2020-01-01'), (2, '2020-01-01')")
server.commit_statements(*MIGRATION, "UPDATE visits SET day = 'unknown' WHERE id = 1", "DELETE FROM visits WHERE id = 2")
if not os.environ.get("CASE_CONTROL"):
    laptop.commit_statements(*MIGRATION)
sync_nodes(server, laptop)
conflicts = server.run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(conflicts == [], "no conflict", conflicts)
