"""CREATE VIEW ... AS TABLE is refused with 1235, because the text has no star to expand. Format 4 accepts it. The control writes SELECT *."""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)", "INSERT INTO patients VALUES (1)")
try:
    node.run_query(f"CREATE VIEW all_patients AS {'SELECT * FROM' if IS_CONTROL else 'TABLE'} patients")
except SqlError as error:
    report_result(False, "a view", error)
rows = node.run_query("SELECT * FROM all_patients")
report_result(rows == [["1"]], [["1"]], rows)
