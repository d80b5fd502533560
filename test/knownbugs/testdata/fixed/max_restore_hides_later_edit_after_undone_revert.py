"""`restore` of a deleted row must show the surviving edit of 27 in a `max` cell, or leave a conflict (M2, M19, B6).

An undone revert had put 44 in an `update` conflict, which the edit left open. `restore` shows 44 and closes it. CASE_CONTROL=1 does not undo the revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock
from queries import get_conflict_id

a, b = create_cluster(2, "CREATE TABLE readings (id INT PRIMARY KEY, peak INT COMMENT 'mesh:merge=max')", "INSERT INTO readings VALUES (1, 0)")
mistake: str = b.commit_statements("UPDATE readings SET peak = 44")
revert: str = b.commit_statements(f"CALL mesh_revert('{mistake}')")
advance_clock()
a.run_query("UPDATE readings SET peak = 14")
sync_nodes(a, b)
if not IS_CONTROL:
    a.run_query(f"CALL mesh_revert('{revert}')")
a.run_query("UPDATE readings SET peak = 27")
advance_clock()
b.run_query("DELETE FROM readings")
sync_nodes(a, b)
conflict_id: str = get_conflict_id(a, "kind = 'delete'")
a.run_query(f"CALL mesh_resolve('{conflict_id}', 'restore')")
assert_rows_or_conflict(a, "SELECT peak FROM readings", [["27"]])
