"""GREATEST of a number and a text, and the comparison of a quotient or a computed TIME, give MariaDB's results. The expected ones are those of MySQL 8.4."""

from harness import Node, report_result

rows = Node("a").run_query("SELECT GREATEST(10, '9'), 1 / 3 > 0.3333, TIME '10:00:00' = '10:00'")
report_result(rows == [["9", "1", "0"]], [["9", "1", "0"]], rows)
