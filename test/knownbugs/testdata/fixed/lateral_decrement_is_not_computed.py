"""Equal values conflict if a write's "expression reads the column, directly or through a join, subquery or stored function" (docs/concepts/conflicts.md).

Two disconnected nodes each subtract their own dispensed quantity, 2, from a stock of 10, by an UPDATE whose LATERAL table computes the remainder.
After the sync the stock is 8 and no conflict is open, so one decrement is lost. The control subtracts in SET.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "CREATE TABLE doses (id INT PRIMARY KEY, stock_id INT, amount INT)", "INSERT INTO stock VALUES (1, 10)")
for key, node in enumerate((a, b)):
    node.run_query(f"INSERT INTO doses VALUES ({key}, 1, 2)")
    selected, assigned = ("d.amount", "s.quantity - l.result") if IS_CONTROL else ("s.quantity - d.amount", "l.result")
    node.run_query(f"UPDATE stock s JOIN LATERAL (SELECT {selected} AS result FROM doses d WHERE d.stock_id = s.id AND d.id = {key}) l ON TRUE SET s.quantity = {assigned}")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["6"]])
