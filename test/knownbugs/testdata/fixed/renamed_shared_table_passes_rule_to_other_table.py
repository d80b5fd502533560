"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).
Only a new table with the name of a dropped one takes its rule (docs/concepts/scopes.md).

The shared table `notes` is renamed to `bulletins`. A new table `notes` holds patients' notes, and is owned. When `bulletins` is dropped, `notes` becomes shared,
and every laptop gets every clinic's notes. The control does not drop `bulletins`.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server(
    "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)",
    "CALL mesh_set_scope_table('notes', 'shared')",
    "RENAME TABLE notes TO bulletins",
    "CREATE TABLE notes (id INT PRIMARY KEY, patient_id INT, body TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO notes VALUES (1, 1, 'north body'), (2, 2, 'SOUTH body')",
)
north = join_scoped_node("north", server, "north")
assert north.run_query("SELECT id FROM notes") == [["1"]]
if not IS_CONTROL:
    try_statements(server, "DROP TABLE bulletins")
sync_with_peer(server, north)
assert_no_south_value(north, "notes")
