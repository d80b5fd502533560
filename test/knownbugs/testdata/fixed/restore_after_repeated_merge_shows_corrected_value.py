"""A branch corrects a dose and deletes the row. Its merge is reverted, and that revert too. `restore` then shows the earlier dose, and no conflict holds the correction.

The control omits both reverts.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import get_conflict_id

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose VARCHAR(20), note INT)", "INSERT INTO prescriptions VALUES (1, 'mistaken', 0)")
server.commit_statements("CALL mesh_branch('cleanup')", "UPDATE `main@cleanup`.prescriptions SET dose = 'corrected'", "DELETE FROM `main@cleanup`.prescriptions")
commit_id = server.get_value("CALL mesh_merge('cleanup')")
for _ in range(0 if IS_CONTROL else 2):
    commit_id = server.get_value(f"CALL mesh_revert('{commit_id}')")
laptop.run_query("UPDATE prescriptions SET note = 1")
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_resolve('{get_conflict_id(server)}', 'restore')")
values = server.run_query("SELECT dose FROM prescriptions")
report_result(values == [["corrected"]], [["corrected"]], values)
