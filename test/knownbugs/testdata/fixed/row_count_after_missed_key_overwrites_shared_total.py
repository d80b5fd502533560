"""scopes.md, "Totals and absent rows": a SELECT ... INTO that finds no row must not decide a write to a shared table.

A procedure stores ROW_COUNT() after the lookup of another scope's visit. The laptop's 0 replaces the server's 1. CASE_CONTROL=1 stores FOUND_ROWS().
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

compare_shared_totals(
    "DECLARE found_dose, row_total INT; SELECT dose INTO found_dose FROM visits WHERE id = 20;"
    f" SET row_total = {'FOUND_ROWS()' if IS_CONTROL else 'ROW_COUNT()'}; UPDATE totals SET total = row_total;"
)
