"""CREATE TABLE ... AUTO_INCREMENT = 70 SELECT numbers its rows from 1. MariaDB starts at 70. The control inserts in a second statement."""

from harness import IS_CONTROL, create_cluster, report_result

DEFINITION, QUERY = "CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY, amount INT) AUTO_INCREMENT = 70", "SELECT 5 AS amount"
(node,) = create_cluster(1, *((DEFINITION, f"INSERT INTO invoices (amount) {QUERY}") if IS_CONTROL else (f"{DEFINITION} {QUERY}",)))
first_id = node.get_value("SELECT id FROM invoices")
report_result(first_id == "70", 70, first_id)
