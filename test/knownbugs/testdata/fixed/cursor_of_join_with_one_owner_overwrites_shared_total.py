"""scopes.md, "Totals and absent rows": a routine cannot write a shared table after the end of a cursor over rows that can be outside the scope.

The cursor counts all visits with at least the dose of patient 1. One table of its join names a held owner, which exempts the other table too.
CASE_CONTROL=1 compares with that dose as a constant.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

QUERY = "SELECT id FROM visits WHERE dose >= 5" if IS_CONTROL else "SELECT other.id FROM visits own JOIN visits other ON other.dose >= own.dose WHERE own.patient_id = 1"
compare_shared_totals(
    "DECLARE is_done, visit_id, row_count INT DEFAULT 0;"
    f" DECLARE visit_cursor CURSOR FOR {QUERY}; DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1;"
    " OPEN visit_cursor; scan: LOOP FETCH visit_cursor INTO visit_id; IF is_done THEN LEAVE scan; END IF; SET row_count = row_count + 1; END LOOP;"
    " CLOSE visit_cursor; UPDATE totals SET total = row_count;"
)
