"""START TRANSACTION WITH CONSISTENT SNAPSHOT fixes the snapshot of the transaction; sql-differences.md names it as the way to a consistent copy.

On a connection whose database is a branch, it takes only the node's snapshot. The transaction then reads a branch commit that was made after it started.
The control runs the same statements on main.
"""

from harness import IS_CONTROL, create_cluster, report_result

DATABASE = "main" if IS_CONTROL else "`main@study`"
(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, units INT)", "INSERT INTO stock VALUES (1, 100)", "CALL mesh_branch('study')")
session = node.open_connection()
session.run_query(f"USE {DATABASE}")
session.run_query("START TRANSACTION WITH CONSISTENT SNAPSHOT")
node.run_query(f"UPDATE {DATABASE}.stock SET units = 5")
rows = session.run_query("SELECT units FROM stock")
report_result(rows == [["100"]], "units=100, the value at START TRANSACTION", rows)
