"""One node writes 47 and 89 to a `max` cell, reverts both in that order, and then reverts the revert of 47. 47 must show, or be in a conflict.

The cell stays 0 without a conflict. The control reverts 89 first.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
updates = {peak: a.commit_statements(f"UPDATE readings SET peak = {peak}") for peak in (47, 89)}
reverts = {peak: a.commit_statements(f"CALL mesh_revert('{updates[peak]}')") for peak in ((89, 47) if IS_CONTROL else (47, 89))}
a.run_query(f"CALL mesh_revert('{reverts[47]}')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["47"]])
