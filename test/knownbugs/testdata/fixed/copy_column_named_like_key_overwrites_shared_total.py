"""scopes.md, "Totals and absent rows": an aggregate must group by an owner key or a unique key.

A copy has a computed column with the name of its source's primary key, and a count groups by it. The laptop's 1 replaces the server's 2.
CASE_CONTROL=1 gives that column another name.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

COLUMN: str = "band" if IS_CONTROL else "id"
compare_shared_totals(
    f"CREATE TEMPORARY TABLE bands SELECT dose DIV 10 AS {COLUMN} FROM visits;"
    f" CREATE TEMPORARY TABLE counts SELECT {COLUMN}, COUNT(*) AS row_total FROM bands GROUP BY {COLUMN}; UPDATE totals, counts SET total = row_total;"
)
