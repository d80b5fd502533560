"""A branch corrects a dose and deletes the row, which the node deletes too. After the merge, `restore` shows the earlier dose, and no conflict holds the correction.

The control runs the branch's statements on another node.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from queries import get_conflict_id

server, laptop, other = create_cluster(3, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT, note INT)", "INSERT INTO prescriptions VALUES (1, 500, 0)")
writer, table = (other, "prescriptions") if IS_CONTROL else (server, "`main@cleanup`.prescriptions")
server.run_query("CALL mesh_branch('cleanup')")
writer.commit_statements(f"UPDATE {table} SET dose = 50", f"DELETE FROM {table}")
server.commit_statements("DELETE FROM prescriptions", "CALL mesh_merge('cleanup')")
laptop.run_query("UPDATE prescriptions SET note = 1")
sync_nodes(server, laptop, other)
server.run_query(f"CALL mesh_resolve('{get_conflict_id(server)}', 'restore')")
assert_rows_or_conflict(server, "SELECT dose FROM prescriptions", [["50"]])
