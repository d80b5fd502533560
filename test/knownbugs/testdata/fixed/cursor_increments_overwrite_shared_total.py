"""scopes.md, "Totals and absent rows": a laptop's count of its own visits must not replace a shared total.

A procedure resets the total, and increments it for each row of a cursor. CASE_CONTROL=1 counts with COUNT(*), which is refused.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

compare_shared_totals(
    "UPDATE totals SET total = (SELECT COUNT(*) FROM visits);"
    if IS_CONTROL
    else "DECLARE is_done, visit_id INT DEFAULT 0; DECLARE visit_cursor CURSOR FOR SELECT id FROM visits; DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = 1;"
    " UPDATE totals SET total = 0; OPEN visit_cursor;"
    " scan: LOOP FETCH visit_cursor INTO visit_id; IF is_done THEN LEAVE scan; END IF; UPDATE totals SET total = total + 1; END LOOP; CLOSE visit_cursor;"
)
