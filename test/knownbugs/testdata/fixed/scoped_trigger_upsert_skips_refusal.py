"""A scoped node refuses every write to a full_only table but a plain INSERT with a generated key (scopes.md).

A trigger counts patients with an upsert into a full_only table. The laptop refuses that upsert as a statement (1290), but runs it in the trigger as a plain insert.
The server then shows two totals, 100 and 1, in a unique conflict, instead of 101. The control sends the upsert as a statement.
"""

from types import SimpleNamespace

from harness import IS_CONTROL, Node, SqlError, create_cluster, report_result, sync_nodes

UPSERT = "INSERT INTO totals (name, total) VALUES ('patients', 1) ON DUPLICATE KEY UPDATE total = total + 1"
(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)",
    "CREATE TABLE totals (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, total INT)",
    "INSERT INTO totals (name, total) VALUES ('patients', 100)",
    f"CREATE TRIGGER count_patient AFTER INSERT ON patients FOR EACH ROW {UPSERT}",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
laptop = Node("laptop", SimpleNamespace(sync_address=server.sync_address, run_command=lambda *arguments: server.run_command(*arguments, "--scope", "north")))
try:
    laptop.run_query(UPSERT if IS_CONTROL else "INSERT INTO patients VALUES (1, 1)")
except SqlError as error:
    report_result(error.args[0] == 1290, "error 1290", error)
sync_nodes(laptop, server)
rows = server.run_query("SELECT name, total FROM totals")
report_result(rows == [["patients", "101"]], "error 1290, or one total of 101", rows)
