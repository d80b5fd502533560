"""Writes of 41, 20 and 11 to a `max` cell are reverted, newest first. The revert of 20 is undone and redone. The cell must show 0, or a conflict (H3, H9).

It shows 11, whose revert was never undone, without a conflict. CASE_CONTROL=1 omits 11 and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
updates = [a.commit_statements(f"UPDATE readings SET peak = {peak}") for peak in ((41, 20) if IS_CONTROL else (41, 20, 11))]
reverts = [a.commit_statements(f"CALL mesh_revert('{update}')") for update in reversed(updates)]
undo: str = a.commit_statements(f"CALL mesh_revert('{reverts[-2]}')")
a.run_query(f"CALL mesh_revert('{undo}')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["0"]])
