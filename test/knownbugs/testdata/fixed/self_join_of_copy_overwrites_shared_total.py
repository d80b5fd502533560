"""scopes.md, "Totals and absent rows": a temporary copy counts like its source for a write to a shared table.

A count joins a copy to itself, and fixes the key of only one side. The laptop's 1 replaces the server's 2. CASE_CONTROL=1 fixes no key.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

compare_shared_totals(
    "CREATE TEMPORARY TABLE copied (id INT PRIMARY KEY) SELECT id FROM visits;"
    f" CREATE TEMPORARY TABLE counts SELECT COUNT(*) AS row_total FROM copied a JOIN copied b ON b.id >= a.id WHERE a.id {'<=' if IS_CONTROL else '='} 10;"
    " UPDATE totals, counts SET total = row_total;"
)
