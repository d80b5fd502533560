"""Saving and restoring mesh_drop_cutoff moves the cutoff past an edit, which the drop then discards without a conflict.

Promise: 'now' is the state at that SET, and every later write to the dropped column is a `schema` conflict.
The variable reads as the text 'now', so assigning its own value names a later state.

In the control the migration does not assign the saved value.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from queries import try_statement

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, grams INT)", "INSERT INTO prescriptions VALUES (1, 1)")
try_statement(server, "SET mesh_drop_cutoff = 'now'")
try_statement(server, "SET @saved_cutoff = @@mesh_drop_cutoff")
server.commit_statements("ALTER TABLE prescriptions ADD milligrams INT", "UPDATE prescriptions SET milligrams = grams * 1000")
laptop.run_query("UPDATE prescriptions SET grams = 9 WHERE id = 1")
sync_nodes(server, laptop)
if not IS_CONTROL:
    try_statement(server, "SET mesh_drop_cutoff = @saved_cutoff")
# The leading space keeps the harness from setting mesh_drop_cutoff.
try_statement(server, " ALTER TABLE prescriptions DROP grams")
assert_rows_or_conflict(server, "SELECT * FROM prescriptions", [["1", "9", "1000"]], [["1", "9000"]])
