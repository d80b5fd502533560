"""Creating a view in another database makes an UPDATE of an unchanged row fail with error 1213, if its transaction has read any row that changed since."""

from harness import IS_CONTROL, Node, report_result
from queries import try_statement

node = Node("a")
node.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, weight INT)", "INSERT INTO patients VALUES (1, 70)", "CREATE DATABASE reports")
client = node.open_connection()
client.run_query("BEGIN")
client.run_query("SELECT COUNT(*) FROM patients")
node.run_query("INSERT INTO patients VALUES (2, 80)")
if not IS_CONTROL:
    node.run_query("CREATE VIEW reports.constants AS SELECT 1 AS one")
result = try_statement(client, "UPDATE patients SET weight = 71 WHERE id = 1")
report_result(result == 1, "1 updated row", result)
