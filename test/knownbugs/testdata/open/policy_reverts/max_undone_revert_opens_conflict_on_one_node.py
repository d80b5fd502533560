"""One node lowers a `max` cell, and reverts several replaced writes. Undoing the revert of its last write must show 73926 without a conflict (history.md, Revert).

An `update` conflict opens. CASE_CONTROL=1 omits the revert of 31723.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
updates = [a.commit_statements(f"UPDATE readings SET peak = {peak}") for peak in (76022, 31723, 32224)]
last: str = a.commit_statements(f"CALL mesh_revert('{updates[0]}')", "UPDATE readings SET peak = 73926")
revert: str = a.commit_statements(f"CALL mesh_revert('{last}')")
if not IS_CONTROL:
    a.run_query(f"CALL mesh_revert('{updates[1]}')")
a.run_query(f"CALL mesh_revert('{revert}')")
actual = [a.get_value("SELECT peak FROM readings"), count_conflicts(a)]
report_result(actual == ["73926", 0], ["73926", 0], actual)
