#!/usr/bin/env python3
"""A migration copies a column, converts the copy in place, clears the old column and drops it. An edit between copy and conversion is lost without a conflict.

omitReadWrites takes the copy's last writer for a statement that read the old column. The control omits SET dose = NULL.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
server.set_drop_cutoff()
server.commit_statements("ALTER TABLE orders ADD milligrams INT", "UPDATE orders SET milligrams = dose")
laptop.run_query("UPDATE orders SET dose = 9 WHERE id = 1")
sync_nodes(server, laptop)
server.run_query("UPDATE orders SET milligrams = milligrams * 1000")
if not IS_CONTROL:
    server.run_query("UPDATE orders SET dose = NULL")
server.run_query("ALTER TABLE orders DROP dose")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT milligrams FROM orders WHERE id = 1", [["9000"]])
