"""scopes.md, "Totals and absent rows": a copy of the scope's rows counts like them for a write to a shared table.

A procedure copies the visits to a table with generated keys, appends a row, and stores LAST_INSERT_ID(). The laptop's 2 replaces the server's 3.
CASE_CONTROL=1 stores MAX(id).
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

compare_shared_totals(
    f"INSERT INTO outbox (visit_id) SELECT id FROM visits; INSERT INTO outbox (visit_id) VALUES (0); UPDATE totals SET total = {'(SELECT MAX(id) FROM outbox)' if IS_CONTROL else 'LAST_INSERT_ID()'};",
    "CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, visit_id INT) COMMENT 'mesh:local'",
)
