#!/usr/bin/env python3
"""A laptop that knows of no migration sets a column to NULL in all rows. The server copies and drops the column, and the old values return without a conflict.

newClearingTest accepts a clearing that had not seen the copy or its target column. The control adds a condition that selects all rows.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, name VARCHAR(20), dose INT)", "INSERT INTO orders VALUES (1, 'Ann', 1), (2, 'Bob', 2)")
server.set_drop_cutoff()
laptop.run_query("UPDATE orders SET dose = NULL" + (" WHERE id > 0" if IS_CONTROL else ""))
server.commit_statements("ALTER TABLE orders ADD milligrams INT", "UPDATE orders SET milligrams = dose * 1000")
sync_nodes(server, laptop)
server.run_query("ALTER TABLE orders DROP dose")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT milligrams FROM orders", [[None], [None]])
