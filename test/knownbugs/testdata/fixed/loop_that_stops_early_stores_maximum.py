"""scopes.md, "Totals and absent rows": a routine cannot store the first row of an ordered cursor in a shared table.

The loop stores its first row, the scope's maximum, and only then stops. CASE_CONTROL=1 stops first.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

WRITE: str = "UPDATE totals SET total = max_dose;"
compare_shared_totals(
    "DECLARE max_dose INT; DECLARE dose_cursor CURSOR FOR SELECT dose FROM visits ORDER BY dose DESC; OPEN dose_cursor;"
    f" scan: LOOP FETCH dose_cursor INTO max_dose; {'' if IS_CONTROL else WRITE} LEAVE scan; END LOOP; CLOSE dose_cursor; {WRITE if IS_CONTROL else ''}"
)
