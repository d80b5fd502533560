"""Without the column of its owner key, a table is `full_only` (docs/concepts/scopes.md), and a scoped node gets no value of another scope.

Letters belong to a patient, and later got a second foreign key to a relative. A migration replaces the patient column by a new one.
The letters then follow the relative, so the north laptop has south's letter. The control has no foreign key to the relative.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server(
    "CREATE TABLE letters (id INT PRIMARY KEY, patient_id INT, relative_id INT, body VARCHAR(40), CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO letters VALUES (1, 2, 1, 'SOUTH body')",
)
if not IS_CONTROL:
    server.run_query("ALTER TABLE letters ADD FOREIGN KEY (relative_id) REFERENCES patients (id)")
north = join_scoped_node("north", server, "north")
assert north.run_query("SELECT * FROM letters") == []
try_statements(
    server,
    "ALTER TABLE letters ADD subject_id INT, ADD FOREIGN KEY (subject_id) REFERENCES patients (id)",
    "UPDATE letters SET subject_id = patient_id",
    "ALTER TABLE letters DROP FOREIGN KEY by_patient",
    "ALTER TABLE letters DROP patient_id",
)
sync_with_peer(server, north)
assert_no_south_value(north, "letters")
