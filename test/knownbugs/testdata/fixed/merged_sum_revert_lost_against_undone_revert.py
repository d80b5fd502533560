"""P4, P5, B6: a revert that one node has undone, and a concurrent one of the same commit, are a `revert_and_its_undoing` conflict.

A mistake adds 5 to a sum of 100. A branch of node a reverts it. Node b reverts it too, and undoes its revert. After a sync the branch is merged.
The total is 105 without a conflict. CASE_CONTROL=1 merges before the sync. UNDO_AFTER_MERGE=1 lets only b's revert, not its undoing, precede the merge.
"""

import os

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

policy: str = os.environ.get("POLICY", "sum")
a, b = create_cluster(2, f"CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge={policy}')", "INSERT INTO stock VALUES (1, 100)")
mistake: str = a.commit_statements("UPDATE stock SET quantity = quantity + 5")
sync_nodes(a, b)
a.commit_statements("CALL mesh_branch('audit')", "USE `main@audit`", f"CALL mesh_revert('{mistake}')", "USE main")
revert: str = b.commit_statements(f"CALL mesh_revert('{mistake}')")
is_undo_late: bool = os.environ.get("UNDO_AFTER_MERGE") == "1"
if not is_undo_late:
    b.run_query(f"CALL mesh_revert('{revert}')")
if not IS_CONTROL:
    sync_nodes(a, b)
a.run_query("CALL mesh_merge('audit')")
if is_undo_late:
    b.run_query(f"CALL mesh_revert('{revert}')")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["100"]])
