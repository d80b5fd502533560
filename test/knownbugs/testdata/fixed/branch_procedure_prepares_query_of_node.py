"""In a branch's procedure, main.visits is the branch's table, but the node's in a prepared statement. The procedure stores the node's count on the branch."""

from harness import IS_CONTROL, Node, report_result
from nodes import run_checked

node = Node("a")
statement = "INSERT INTO totals SELECT COUNT(*) FROM main.visits"
body = statement if IS_CONTROL else f"PREPARE counting FROM '{statement}'; EXECUTE counting"
node.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY)", "CREATE TABLE totals (visit_count INT)", f"CREATE PROCEDURE count_visits() BEGIN {body}; END")
run_checked(node, "branch create", "trial")
node.commit_statements("USE `main@trial`", "INSERT INTO visits VALUES (1), (2)", "CALL count_visits()")
rows = node.run_query("SELECT visit_count FROM totals")
report_result(rows == [["2"]], [["2"]], rows)
