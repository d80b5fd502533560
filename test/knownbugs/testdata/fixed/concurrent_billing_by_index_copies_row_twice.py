"""Two transactions on one node bill the unbilled visits by INSERT ... SELECT, and mark them by UPDATE. Both commit, so a visit is billed twice.

The UPDATE of the first finds no row through the index on is_billed, and so never checks its outdated read. Format 4 fails it with error 1213.
The control has no such index.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statements

(node,) = create_cluster(
    1,
    f"CREATE TABLE visits (id INT PRIMARY KEY, is_billed INT{'' if IS_CONTROL else ', KEY (is_billed)'})",
    "CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY, visit_id INT)",
    "INSERT INTO visits VALUES (1, 0), (2, 1), (3, 1)",
)
COPY, MARK = "INSERT INTO invoices (visit_id) SELECT id FROM visits WHERE is_billed = 0", "UPDATE visits SET is_billed = 1 WHERE is_billed = 0"
first, second = node.open_connection(), node.open_connection()
first.run_query("BEGIN")
first.run_query(COPY)
try_statements(second, "SET innodb_lock_wait_timeout = 1", "BEGIN", COPY, MARK, "COMMIT")
second.run_query("ROLLBACK")
try_statements(first, MARK, "COMMIT")
rows = node.run_query("SELECT visit_id FROM invoices")
report_result(rows == [["1"]], [["1"]], rows)
