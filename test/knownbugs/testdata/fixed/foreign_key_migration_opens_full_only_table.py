"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).

Letters have two foreign keys to patients, so they are `full_only`. A migration drops one constraint and adds it again, as an ORM does to alter a column.
A laptop that syncs between the two statements gets the letters of other clinics' patients, by the remaining key. The control syncs only afterwards.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL, SqlError
from nodes import join_scoped_node, sync_with_peer
from queries import try_statement, try_statements

server = create_clinic_server(
    "CREATE TABLE letters (id INT PRIMARY KEY, patient_id INT, relative_id INT, body VARCHAR(40),"
    " CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id), FOREIGN KEY (relative_id) REFERENCES patients (id))",
    "INSERT INTO letters VALUES (1, 2, 1, 'SOUTH body')",
)
north = join_scoped_node("north", server, "north")
assert isinstance(try_statement(north, "SELECT * FROM letters"), SqlError)
try_statements(server, "ALTER TABLE letters DROP FOREIGN KEY by_patient")
if IS_CONTROL:
    server.run_query("ALTER TABLE letters ADD CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id)")
sync_with_peer(server, north)
assert_no_south_value(north, "letters")
