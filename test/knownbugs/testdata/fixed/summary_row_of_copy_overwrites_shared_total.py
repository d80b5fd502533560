"""scopes.md, "Totals and absent rows": a write to a shared table cannot use a temporary table once the session has stored a total there.

A procedure appends the sum of a temporary copy to that copy. The laptop's 5 replaces the server's 11, without a conflict.
CASE_CONTROL=1 stores the sum in a second temporary table.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

target = "summary" if IS_CONTROL else "report"
compare_shared_totals(
    "CREATE TEMPORARY TABLE report (id INT PRIMARY KEY, dose INT); CREATE TEMPORARY TABLE summary (id INT PRIMARY KEY, dose INT); "
    f"INSERT INTO report SELECT id, dose FROM visits; INSERT INTO {target} SELECT 0, SUM(dose) FROM report; "
    f"UPDATE totals SET total = (SELECT dose FROM {target} WHERE id = 0);"
)
