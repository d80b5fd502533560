"""A branch adds 128 to a `sum` cell, deletes the row, and reverts the addition. After its merge and the revert of that merge, the total must be 0 (P4, H14).

It is 128 without a conflict. CASE_CONTROL=1 omits the branch's revert.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts

(a,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 0)")
update: str = a.commit_statements("CALL mesh_branch('analysis')", "USE `main@analysis`", "UPDATE stock SET quantity = quantity + 128")
a.run_query("DELETE FROM stock")
if not IS_CONTROL:
    a.run_query(f"CALL mesh_revert('{update}')")
merge: str = a.commit_statements("USE main", "CALL mesh_merge('analysis')")
a.run_query(f"CALL mesh_revert('{merge}')")
actual = [a.run_query("SELECT quantity FROM stock"), count_conflicts(a)]
report_result(actual == [[["0"]], 0], [[["0"]], 0], actual)
