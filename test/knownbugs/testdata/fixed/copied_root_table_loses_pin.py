"""A pin adds a root row for 30 days, and a new table with the name of the dropped root takes its rule (docs/concepts/scopes.md).

A south patient is pinned to north. The root table is then migrated by copy, with the same keys. The pin vanishes without a warning, and the laptop evicts the patient.
The control changes the table with ALTER TABLE.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import try_statements

server = create_clinic_server("CALL mesh_pin_row('north', 'patients', 'id', '2')")
north = join_scoped_node("north", server, "north")
try_statements(
    server,
    *["ALTER TABLE patients MODIFY name VARCHAR(80)"]
    if IS_CONTROL
    else [
        "RENAME TABLE patients TO old_patients",
        "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(80), chart VARCHAR(40) UNIQUE)",
        "INSERT INTO patients SELECT * FROM old_patients",
        "ALTER TABLE visits DROP FOREIGN KEY visits_ibfk_1",
        "DROP TABLE old_patients",
        "ALTER TABLE visits ADD FOREIGN KEY (patient_id) REFERENCES patients (id)",
    ],
)
sync_with_peer(server, north)
keys = north.run_query("SELECT id FROM patients ORDER BY id")
report_result(keys == [["1"], ["2"]], "keys=[['1'], ['2']]", f"keys={keys}")
