"""A revert subtracts its target's difference, and overlapping edits of reverts are visible conflicts.

A mistake subtracts 30 from a stock of 100. One node reverts it, and undoes that revert. Another node, which has seen neither, reverts the mistake later.
After a sync the stock is 70, with no conflict. The mistake counts as reverted, so a further revert is refused.
The control has the default policy, and shows 100 in an `update` conflict.
"""

import time

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

policy = "" if IS_CONTROL else "COMMENT 'mesh:merge=sum'"
a, b = create_cluster(2, f"CREATE TABLE stock (id INT PRIMARY KEY, quantity INT {policy})", "INSERT INTO stock VALUES (1, 100)")
mistake = a.commit_statements("UPDATE stock SET quantity = quantity - 30")
sync_nodes(a, b)
revert = a.commit_statements(f"CALL mesh_revert('{mistake}')")
a.run_query(f"CALL mesh_revert('{revert}')")
time.sleep(0.05)
b.run_query(f"CALL mesh_revert('{mistake}')")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT quantity FROM stock", [["100"]])
