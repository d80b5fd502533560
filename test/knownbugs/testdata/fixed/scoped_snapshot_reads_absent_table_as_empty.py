"""A scoped node refuses to read a table of which it holds no rows, and a transaction reads one snapshot.

A transaction is open on a scoped laptop while a sync turns the full_only table of drug interactions into a shared one. Its next query of that table returns no rows and
no error, although the table has always had a row. The control commits before the query.
"""

from types import SimpleNamespace

from harness import IS_CONTROL, Node, SqlError, create_cluster, report_result, sync_nodes

(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)",
    "CREATE TABLE interactions (id INT PRIMARY KEY, drug VARCHAR(20))",
    "INSERT INTO interactions VALUES (1, 'warfarin')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
laptop = Node("laptop", SimpleNamespace(sync_address=server.sync_address, run_command=lambda *arguments: server.run_command(*arguments, "--scope", "north")))
session = laptop.open_connection()
session.run_query("SET autocommit = 0")
session.run_query("SELECT * FROM patients")
server.run_query("CALL mesh_set_scope_table('interactions', 'shared')")
sync_nodes(laptop, server)
if IS_CONTROL:
    session.run_query("COMMIT")
try:
    rows = session.run_query("SELECT drug FROM interactions")
except SqlError as error:
    report_result(error.args[0] in (1213, 1290), "error 1213 or 1290, or the row", error)
report_result(rows == [["warfarin"]], "error 1213 or 1290, or [['warfarin']]", rows)
