"""Under `sum`, an update counts as its difference from the value that its author saw (conflicts.md, "Sums").

Two nodes take 7 and 6 from an unsigned stock of 10, so both show the bound 0, in a `check` conflict. They then add deliveries of 20 and 30.
The stock is 47 by all four differences, or 50 from the 0 that both saw. All nodes show 53, and no conflict is open.
The control syncs between the two deliveries, and shows 50.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT UNSIGNED)", "CALL mesh_set_policy('stock', 'quantity', 'sum')", "INSERT INTO stock VALUES (1, 10)")
a.run_query("UPDATE stock SET quantity = quantity - 7")
b.run_query("UPDATE stock SET quantity = quantity - 6")
sync_nodes(a, b)
a.run_query("UPDATE stock SET quantity = quantity + 20")
if IS_CONTROL:
    sync_nodes(a, b)
b.run_query("UPDATE stock SET quantity = quantity + 30")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["47"]], [["50"]])
