"""Two nodes insert different rows under one key. One deletes its own row, and that hides the other's row under the new key that it got.

With CASE_CONTROL=1, the server's row has another key.
"""

import os

from harness import create_cluster, report_result, sync_nodes

has_trigger = not os.environ.get("CASE_CONTROL")
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
laptop.commit_statements("INSERT INTO patients VALUES (1, 'Ada')", "UPDATE patients SET id = 2 WHERE id = 1")
server.commit_statements(f"INSERT INTO patients VALUES ({1 if has_trigger else 9}, 'test entry')", "DELETE FROM patients WHERE name = 'test entry'")
sync_nodes(server, laptop)
rows = laptop.run_query("SELECT * FROM patients")
report_result(rows == [["2", "Ada"]], [["2", "Ada"]], rows)
