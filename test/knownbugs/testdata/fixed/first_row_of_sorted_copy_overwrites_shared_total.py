"""scopes.md, "Totals and absent rows": a temporary copy counts like its source for a write to a shared table.

A procedure reads the first row of a sorted copy. The laptop's maximum of 5 replaces the server's 6, without a conflict.
CASE_CONTROL=1 repeats the ORDER BY in the subquery.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

ordering = "ORDER BY dose DESC" if IS_CONTROL else ""
compare_shared_totals(
    "DECLARE maximum INT; CREATE TEMPORARY TABLE ranked SELECT dose FROM visits ORDER BY dose DESC; "
    f"SET maximum = (SELECT dose FROM ranked {ordering} LIMIT 1); UPDATE totals SET total = maximum;"
)
