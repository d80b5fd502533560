"""A view that compares a column with CAST(... AS CHAR) works for its creator, and fails with error 1267 for a client with another connection collation.

The mariadb client connects with utf8mb4_general_ci or utf8mb3, and most drivers with the default utf8mb4_0900_ai_ci.
"""

from harness import IS_CONTROL, Node, report_result
from queries import try_statement

node = Node("a")
node.commit_statements(
    "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci",
    "CREATE TABLE referrals (id INT PRIMARY KEY, external_id VARCHAR(20))",
    "INSERT INTO referrals VALUES (1, '1')",
    "CREATE VIEW matched AS SELECT id FROM referrals WHERE external_id = CAST(id AS CHAR)",
    "SELECT id FROM matched",
)
if not IS_CONTROL:
    node.run_query("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
rows = try_statement(node, "SELECT id FROM matched")
report_result(rows == [["1"]], [["1"]], rows)
