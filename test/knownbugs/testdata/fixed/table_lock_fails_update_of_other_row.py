"""A transaction that only updates one row by its key fails at COMMIT, because a LOCK TABLES holder's trigger wrote another row.

The transaction never uses the locked table, and holds no range (sql-transactions). The control omits LOCK TABLES.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import get_error_code

(a,) = create_cluster(
    1,
    "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
    "INSERT INTO stock VALUES (1, 0), (2, 0)",
    "CREATE TABLE deliveries (id INT PRIMARY KEY)",
    "CREATE TRIGGER delivered AFTER INSERT ON deliveries FOR EACH ROW UPDATE stock SET quantity = quantity + 1 WHERE id = 1",
)
client = a.open_connection()
client.run_query("BEGIN")
client.run_query("UPDATE stock SET quantity = 5 WHERE id = 2")
a.commit_statements("DO 0" if IS_CONTROL else "LOCK TABLES deliveries WRITE", "INSERT INTO deliveries VALUES (1)", "UNLOCK TABLES")
error_code = get_error_code(client, "COMMIT")
report_result(error_code is None, "COMMIT succeeds", f"error_code={error_code}")
