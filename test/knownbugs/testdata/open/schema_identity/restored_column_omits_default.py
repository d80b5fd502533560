"""A row is inserted while a column is dropped. After the revert of the drop it shows NULL, not the default. The control added the column by ALTER TABLE."""

from harness import IS_CONTROL, create_cluster, report_result

COLUMN = "priority INT DEFAULT 5"
(node,) = create_cluster(1, f"CREATE TABLE orders (id INT PRIMARY KEY{'' if IS_CONTROL else ', ' + COLUMN})")
if IS_CONTROL:
    node.run_query(f"ALTER TABLE orders ADD {COLUMN}")
drop = node.commit_statements("ALTER TABLE orders DROP priority")
node.commit_statements("INSERT INTO orders VALUES (1)", f"CALL mesh_revert('{drop}')")
rows = node.run_query("SELECT priority FROM orders")
report_result(rows == [["5"]], [["5"]], rows)
