"""A scoped node "gets no readable value of another scope" (docs/concepts/scoped-sync.md).
"An owner key stays in force if its constraint is dropped or a second one is added", and a new table takes a dropped one's rule (docs/concepts/scopes.md).

Samples belong to visits, and later got a second foreign key to a donor. The visits are migrated by copy, with the statements of the changelog's upgrade step 2.
From then on the samples follow the donor, so the north laptop has south's sample. The control names the owner key explicitly.
"""

from clinics import assert_no_south_value, create_clinic_server
from harness import IS_CONTROL
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server(
    "CREATE TABLE samples (id INT PRIMARY KEY, visit_id INT, donor_id INT, result VARCHAR(40), CONSTRAINT by_visit FOREIGN KEY (visit_id) REFERENCES visits (id))",
    "ALTER TABLE samples ADD CONSTRAINT by_donor FOREIGN KEY (donor_id) REFERENCES patients (id)",
    "INSERT INTO samples VALUES (1, 20, 1, 'SOUTH result')",
)
north = join_scoped_node("north", server, "north")
assert north.run_query("SELECT * FROM samples") == []
if IS_CONTROL:
    server.run_query("CALL mesh_set_scope_table('samples', 'by_visit')")
try_statements(
    server,
    "RENAME TABLE visits TO old_visits",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(80), dose INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO visits SELECT * FROM old_visits",
    "ALTER TABLE samples DROP FOREIGN KEY by_visit",
    "DROP TABLE old_visits",
    "ALTER TABLE samples ADD CONSTRAINT by_visit FOREIGN KEY (visit_id) REFERENCES visits (id)",
)
sync_with_peer(server, north)
assert_no_south_value(north, "samples")
