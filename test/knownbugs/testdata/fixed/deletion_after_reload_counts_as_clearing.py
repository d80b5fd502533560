#!/usr/bin/env python3
"""After a copy, an application reloads the old table by DELETE and INSERT, and later deletes Ann. After the drop she is shown, without a conflict.

isRecorded takes each later deletion of the clearing node for a step of the migration. The control omits the reload.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
server.set_drop_cutoff()
server.commit_statements("CREATE TABLE doses (id BIGINT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO doses SELECT * FROM orders")
sync_nodes(server, laptop)
if not IS_CONTROL:
    laptop.commit_statements("BEGIN", "DELETE FROM orders", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)", "COMMIT")
laptop.run_query("DELETE FROM orders WHERE id = 1")
sync_nodes(server, laptop)
server.run_query("DROP TABLE orders")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT name FROM doses WHERE id = 1", [])
