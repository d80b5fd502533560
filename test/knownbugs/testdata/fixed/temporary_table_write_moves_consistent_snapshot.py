"""After START TRANSACTION WITH CONSISTENT SNAPSHOT, filling a temporary table moves the snapshot, so plain queries show later commits."""

from harness import IS_CONTROL, Node, report_result

node = Node("a")
node.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY)", "INSERT INTO visits VALUES (1)")
report = node.open_connection()
report.run_query("CREATE TEMPORARY TABLE selected (id INT)")
report.run_query("START TRANSACTION WITH CONSISTENT SNAPSHOT")
node.run_query("INSERT INTO visits VALUES (2)")
if not IS_CONTROL:
    report.run_query("INSERT INTO selected SELECT id FROM visits")
rows = report.run_query("SELECT id FROM visits")
report_result(rows == [["1"]], [["1"]], rows)
