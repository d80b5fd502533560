"""A procedure flags the doses in use by a joined UPDATE of a temporary table, and stores their number in a shared table. The laptop's 1 replaces the server's 2.
The control counts them in the visits.
"""

from harness import IS_CONTROL
from shared_totals import compare_shared_totals

COUNT: str = "SELECT COUNT(DISTINCT dose) FROM visits" if IS_CONTROL else "SELECT SUM(is_used) FROM staged"
compare_shared_totals(
    "CREATE TEMPORARY TABLE staged (dose INT PRIMARY KEY, is_used INT); INSERT INTO staged VALUES (5, 0), (6, 0);"
    f" UPDATE staged JOIN visits USING (dose) SET is_used = 1; UPDATE totals SET total = ({COUNT});"
)
