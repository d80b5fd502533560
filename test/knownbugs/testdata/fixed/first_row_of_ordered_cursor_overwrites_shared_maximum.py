"""CHANGELOG.md: a scoped node refuses a write to a shared table that depends on a cursor over rows that can be outside its scope.

The first row of a cursor with ORDER BY ... DESC is the scope's maximum, and replaces the cluster's. CASE_CONTROL=1 adds LIMIT 1.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

QUERY = "SELECT dose FROM visits ORDER BY dose DESC" + (" LIMIT 1" if IS_CONTROL else "")
compare_shared_totals(
    f"DECLARE max_dose INT; DECLARE dose_cursor CURSOR FOR {QUERY};"
    " OPEN dose_cursor; FETCH dose_cursor INTO max_dose; CLOSE dose_cursor; UPDATE totals SET total = max_dose;"
)
