"""A transaction of inserts gets error 1213 once the row of an earlier lookup and that of the next have changed. InnoDB makes the first change wait."""

from harness import create_cluster, report_result
from queries import try_statement

(node,) = create_cluster(
    1,
    "CREATE TABLE drugs (id INT PRIMARY KEY, stock INT)",
    "INSERT INTO drugs VALUES (1, 100), (2, 100)",
    "CREATE TABLE prescriptions (drug_id INT, is_in_stock BOOLEAN)",
    "CREATE TRIGGER check_stock BEFORE INSERT ON prescriptions FOR EACH ROW SET NEW.is_in_stock = (SELECT stock > 0 FROM drugs WHERE id = NEW.drug_id)",
)
client = node.open_connection()
client.run_query("BEGIN")
client.run_query("INSERT INTO prescriptions (drug_id) VALUES (1)")
node.run_query("SET innodb_lock_wait_timeout = 1")
try_statement(node, "UPDATE drugs SET stock = stock - 1")
result = try_statement(client, "INSERT INTO prescriptions (drug_id) VALUES (2)")
report_result(result == 1, "1 inserted row", result)
