"""scopes.md, "Totals and absent rows": a DELETE from a temporary table stores a total if it reads the scope's rows, and no shared write can use that.

A procedure deletes the doses in use from a temporary table, and counts the rest into a second one. The laptop's 2 replaces the server's 1, without a conflict.
CASE_CONTROL=1 counts the first table in the UPDATE, which is refused.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

source = "SELECT COUNT(*) FROM unused" if IS_CONTROL else "SELECT row_total FROM summary"
compare_shared_totals(
    "CREATE TEMPORARY TABLE unused (dose INT PRIMARY KEY); INSERT INTO unused VALUES (5), (6), (7); DELETE unused FROM unused JOIN visits USING (dose);"
    f" CREATE TEMPORARY TABLE summary SELECT COUNT(*) AS row_total FROM unused; UPDATE totals SET total = ({source});"
)
