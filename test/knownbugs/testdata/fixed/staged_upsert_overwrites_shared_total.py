"""scopes.md, "Totals and absent rows": a write to a shared table cannot use a temporary table once the session has stored a total there.

A procedure counts visits in a temporary table with ON DUPLICATE KEY UPDATE. The laptop's count of 1 replaces the server's 2. CASE_CONTROL=1 stages COUNT(*).
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

SOURCE: str = "SELECT 1, COUNT(*) FROM visits" if IS_CONTROL else "SELECT 1, 1 FROM visits ON DUPLICATE KEY UPDATE visit_count = visit_count + 1"
compare_shared_totals(
    f"CREATE TEMPORARY TABLE staged (id INT PRIMARY KEY, visit_count INT); INSERT INTO staged {SOURCE}; UPDATE totals JOIN staged USING (id) SET total = visit_count;"
)
