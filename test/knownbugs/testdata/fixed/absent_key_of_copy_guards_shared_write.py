"""scopes.md, "Totals and absent rows": a temporary copy counts like its source for a write to a shared table.

A procedure copies the distinct doses, and writes a shared row if dose 6 is absent. Another scope has that dose. CASE_CONTROL=1 gives the copy no key.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

compare_shared_totals(
    f"CREATE TEMPORARY TABLE doses (dose INT {'' if IS_CONTROL else 'PRIMARY KEY'}) SELECT DISTINCT dose FROM visits;"
    " IF NOT EXISTS (SELECT 1 FROM doses WHERE dose = 6) THEN UPDATE totals SET total = -1; END IF;"
)
