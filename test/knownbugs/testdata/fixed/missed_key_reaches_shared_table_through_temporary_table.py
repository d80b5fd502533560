"""scopes.md, "Totals and absent rows": after the lookup of a unique key that finds no row, a write to a shared table cannot use its variables as values.

The variable keeps its default, passes through a temporary table, and replaces the shared 6 by 0. CASE_CONTROL=1 writes the variable directly.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

compare_shared_totals(
    "DECLARE found_dose INT DEFAULT 0; CREATE TEMPORARY TABLE staged (staged_dose INT); SELECT dose INTO found_dose FROM visits WHERE id = 20;"
    f" INSERT INTO staged VALUES (found_dose); UPDATE totals SET total = {'found_dose' if IS_CONTROL else '(SELECT staged_dose FROM staged)'};"
)
