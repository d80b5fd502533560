""""If the root or a table with a rule is dropped, a new table with its name takes the rule" (docs/concepts/scopes.md).

The `full_only` table `visits` is renamed to `sessions`, and later dropped and created again. The new table is owned, and the laptop gets its rows.
The control sets the rule after the rename.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, SqlError, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import try_statement

statements = ["CALL mesh_set_scope_table('visits', 'full_only')", "RENAME TABLE visits TO sessions"]
server = create_clinic_server(*statements, *["CALL mesh_set_scope_table('sessions', 'full_only')"] * IS_CONTROL)
north = join_scoped_node("north", server, "north")
server.commit_statements(
    "DROP TABLE sessions",
    "CREATE TABLE sessions (id INT PRIMARY KEY, patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO sessions VALUES (10, 1, 'restricted note')",
)
sync_with_peer(server, north)
result = try_statement(north, "SELECT * FROM sessions")
report_result(isinstance(result, SqlError), "error 1290 for the full_only table sessions", result)
