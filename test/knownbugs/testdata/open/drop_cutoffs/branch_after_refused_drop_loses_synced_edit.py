"""A drop that is refused, and then repeated on a new branch as its error advises, discards a synced edit without a conflict.

Promise: a write that a migration's copy has missed is a `schema` conflict. After a refused drop, `mesh_drop_cutoff = 'now'` is refused
because the copy can be older. The error also offers "a new branch", whose cutoff is the same state, and that is accepted.

In the control the branch is created before the copy.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, print_line, sync_nodes
from queries import try_statements

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, grams INT)", "INSERT INTO prescriptions VALUES (1, 1)")
# The leading space keeps the harness from setting mesh_drop_cutoff.
DROP_STATEMENT = " ALTER TABLE prescriptions DROP grams"
BRANCH_STATEMENTS = ("CALL mesh_branch('migration')", "USE `main@migration`")

if IS_CONTROL:
    server.commit_statements(*BRANCH_STATEMENTS)
server.commit_statements("ALTER TABLE prescriptions ADD milligrams INT", "UPDATE prescriptions SET milligrams = grams * 1000")
laptop.run_query("UPDATE prescriptions SET grams = 9 WHERE id = 1")
sync_nodes(server, laptop)
try:
    server.run_query(DROP_STATEMENT)
except SqlError as error:
    print_line(f"refused: {error}")
    try_statements(server, *BRANCH_STATEMENTS, DROP_STATEMENT)
server.run_query("USE main")
try_statements(server, "CALL mesh_merge('migration')")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT * FROM prescriptions", [["1", "9", "1000"]], [["1", "9000"]])
