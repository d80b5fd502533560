"""Two nodes each edit one column of a pair while a third declares it a group. The row shows one node's drug with the other's dose, without a conflict.

In the control both nodes have the group before their edits.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, first, second = create_cluster(3, "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(20), dose INT)", "INSERT INTO prescriptions VALUES (1, 'aspirin', 100)")
server.run_query("ALTER TABLE prescriptions MODIFY drug VARCHAR(20) COMMENT 'mesh:group=order', MODIFY dose INT COMMENT 'mesh:group=order'")
if IS_CONTROL:
    sync_nodes(server, first, second)
first.run_query("UPDATE prescriptions SET drug = 'warfarin'")
second.run_query("UPDATE prescriptions SET dose = 500")
sync_nodes(server, first, second)
assert_rows_or_conflict(server, "SELECT drug, dose FROM prescriptions", [["warfarin", "100"]], [["aspirin", "500"]])
