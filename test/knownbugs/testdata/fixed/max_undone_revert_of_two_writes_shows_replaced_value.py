"""One call reverts the replaced writes 5604 and 3005 of a `max` cell. After the last write and then that call are reverted, 3005 must show, or a conflict (H3).

The cell shows 5604, which 3005 had replaced. CASE_CONTROL=1 reverts only 3005 in that call.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
updates = [a.commit_statements(f"UPDATE readings SET peak = {peak}") for peak in (5604, 3005, 1107)]
revert: str = a.commit_statements(f"CALL mesh_revert('{updates[1]}')" if IS_CONTROL else f"CALL mesh_revert('{updates[0]}', '{updates[1]}')")
a.commit_statements(f"CALL mesh_revert('{updates[2]}')", f"CALL mesh_revert('{revert}')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["3005"]])
