"""Under `latest`, "of two SQL writes the later is shown" (conflicts.md, "Policies"), and `restore` opens a conflict if the deletion removed a value that
the surviving edit had not seen.

A laptop sets a `latest` column. The server sets it later, and then deletes the row by mistake. After a sync, `restore` shows the laptop's older
value. The server's is in no table and no conflict. The control omits the deletion.
"""

import time

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, ward VARCHAR(10))", "CALL mesh_set_policy('patients', 'ward', 'latest')", "INSERT INTO patients VALUES (1, 'home')")
laptop.run_query("UPDATE patients SET ward = 'older'")
time.sleep(0.05)
server.run_query("UPDATE patients SET ward = 'newer'")
if not IS_CONTROL:
    server.run_query("DELETE FROM patients WHERE id = 1")
sync_nodes(server, laptop)
for (conflict_id,) in server.run_query("SELECT id FROM mesh_conflicts WHERE kind = 'delete'"):
    server.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
assert_rows_or_conflict(server, "SELECT ward FROM patients", [["newer"]])
