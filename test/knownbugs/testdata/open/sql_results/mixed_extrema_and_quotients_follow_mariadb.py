"""GREATEST of a number and a text, and the comparison of a quotient, give MariaDB's results. The expected ones are those of MySQL 8.4."""

from harness import Node, report_result

rows = Node("a").run_query("SELECT GREATEST(10, '9'), 1 / 3 > 0.3333")
report_result(rows == [["9", "1"]], [["9", "1"]], rows)
