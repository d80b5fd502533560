"""`t.*` beside USING starts with the joined column, so INSERT ... SELECT swaps values. MySQL keeps the table's order. The control joins with ON."""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)", "CREATE TABLE doses (amount INT, id INT PRIMARY KEY)", "INSERT INTO patients VALUES (1)", "INSERT INTO doses VALUES (7, 1)")
rows = node.run_query(f"SELECT doses.* FROM patients JOIN doses {'ON doses.id = patients.id' if IS_CONTROL else 'USING (id)'}")
report_result(rows == [["7", "1"]], [["7", "1"]], rows)
