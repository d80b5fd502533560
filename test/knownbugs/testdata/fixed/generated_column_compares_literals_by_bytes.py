"""A generated column compares two literals by bytes, where a query and MySQL 8.4 use the collation of the connection."""

from harness import Node, report_result

CONDITION = "IF(weight > 100, 'High', 'Low') = 'high'"
node = Node("a")
node.commit_statements(f"CREATE TABLE visits (weight INT, is_high INT AS ({CONDITION}))", "INSERT INTO visits (weight) VALUES (120)")
rows = node.run_query(f"SELECT is_high, {CONDITION} FROM visits")
report_result(rows == [["1", "1"]], [["1", "1"]], rows)
