"""Equal values conflict if one was computed from the cell, also through a join.

Two nodes subtract 1 from a stock of 10 through a JSON_TABLE of the row. One decrement is lost, without a conflict. So is one that reads the cell with AS OF NOW(6).
The control subtracts directly.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO stock VALUES (1, 10)")
for node in a, b:
    node.run_query(
        "UPDATE stock SET quantity = quantity - 1"
        if IS_CONTROL
        else "UPDATE stock JOIN JSON_TABLE(JSON_ARRAY(stock.quantity), '$[*]' COLUMNS (previous INT PATH '$')) AS item SET stock.quantity = item.previous - 1"
    )
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["8"]])
