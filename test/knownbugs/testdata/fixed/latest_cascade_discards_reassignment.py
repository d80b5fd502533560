"""Every write is shown on the row its author meant, is in a conflict, or was replaced by somebody who saw it.

A visit's reference has the policy `latest`. A laptop moves the visit from Ann to Bob. The server then only renumbers Ann, and the cascade outranks the laptop's edit,
so the visit is Ann's again without a conflict. The control renumbers Ann after a sync.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock
from queries import try_statement

server, laptop = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(10))",
    "INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bob')",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON UPDATE CASCADE)",
    "INSERT INTO visits VALUES (1, 1)",
)
try_statement(server, "CALL mesh_set_policy('visits', 'patient_id', 'latest')")
sync_nodes(server, laptop)
laptop.run_query("UPDATE visits SET patient_id = 2")
if IS_CONTROL:
    sync_nodes(server, laptop)
advance_clock()
server.run_query("UPDATE patients SET id = 7 WHERE name = 'Ann'")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM visits JOIN patients ON patients.id = patient_id", [["Bob"]])
