"""A transaction of two INSERTs, with no query, fails with error 1213 if another session changes a column that its trigger has looked up.

The first INSERT's lookup takes no lock but forbids a later snapshot, and the second INSERT's lookup demands one. MySQL and format 4 commit it.
"""

from harness import IS_CONTROL, Node, report_result
from queries import try_statement

node = Node("a")
node.commit_statements(
    "CREATE TABLE drugs (id INT PRIMARY KEY, stock INT)",
    "INSERT INTO drugs VALUES (1, 100)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug_id INT, is_in_stock BOOLEAN)",
    "CREATE TRIGGER check_stock BEFORE INSERT ON prescriptions FOR EACH ROW SET NEW.is_in_stock = (SELECT stock > 0 FROM drugs WHERE id = NEW.drug_id)",
)
client = node.open_connection()
client.run_query("BEGIN")
client.run_query("INSERT INTO prescriptions (id, drug_id) VALUES (1, 1)")
if not IS_CONTROL:
    node.run_query("UPDATE drugs SET stock = stock - 1 WHERE id = 1")
result = try_statement(client, "INSERT INTO prescriptions (id, drug_id) VALUES (2, 1)")
report_result(result == 1, "1 inserted row", result)
