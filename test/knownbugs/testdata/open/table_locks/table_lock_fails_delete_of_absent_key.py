"""A transaction that deletes one absent key fails at COMMIT, because a LOCK TABLES holder wrote another row of that table.

CASE_CONTROL=1 deletes a key that exists.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import get_error_code

(a,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO stock VALUES (1, 0), (2, 0)", "CREATE TABLE audit (id INT PRIMARY KEY)")
client = a.open_connection()
client.run_query("BEGIN")
client.run_query(f"DELETE FROM stock WHERE id = {2 if IS_CONTROL else 9}")
a.commit_statements("LOCK TABLES stock WRITE", "UPDATE stock SET quantity = 1 WHERE id = 1", "UNLOCK TABLES")
client.run_query("INSERT INTO audit VALUES (1)")
error_code = get_error_code(client, "COMMIT")
report_result(error_code is None, "COMMIT succeeds", f"error_code={error_code}")
