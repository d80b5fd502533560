#!/usr/bin/env python3
"""Two nodes each run TRUNCATE on the old table before its drop. An edit that the copy missed is lost without a conflict.

rewindClearing undoes only one of the two deletions. The control truncates on one node.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
server.set_drop_cutoff()
server.commit_statements("CREATE TABLE doses (id BIGINT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO doses SELECT * FROM orders")
laptop.run_query("UPDATE orders SET dose = 9 WHERE id = 1")
sync_nodes(server, laptop)
for node in [server] if IS_CONTROL else [server, laptop]:
    node.run_query("TRUNCATE orders")
sync_nodes(server, laptop)
server.run_query("DROP TABLE orders")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT dose FROM doses WHERE id = 1", [["9"]])
