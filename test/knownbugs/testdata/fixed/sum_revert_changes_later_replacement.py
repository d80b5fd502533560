"""A revert never overwrites a later edit. A write from or to NULL replaces a `sum` value (conflicts.md, "Sums").

A mistake subtracts 30 from a stock of 100. A stocktaking then sets it to NULL, and to the counted 40, which holds no part of the mistake.
The revert of the mistake makes it 70, with no conflict. A write after the policy is removed changes in the same way.
The control reverts the mistake before the stocktaking.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, print_line

(a,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "CALL mesh_set_policy('stock', 'quantity', 'sum')", "INSERT INTO stock VALUES (1, 100)")
mistake = a.commit_statements("UPDATE stock SET quantity = quantity - 30")
if IS_CONTROL:
    a.run_query(f"CALL mesh_revert('{mistake}')")
a.commit_statements("UPDATE stock SET quantity = NULL", "UPDATE stock SET quantity = 40")
if not IS_CONTROL:
    try:
        a.run_query(f"CALL mesh_revert('{mistake}')")
    except SqlError as error:
        print_line(f"the revert was refused: {error}")
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["40"]])
