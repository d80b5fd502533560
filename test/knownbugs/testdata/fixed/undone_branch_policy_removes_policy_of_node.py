"""A change that a branch has undone does not undo the same change on any node (history.md, "Merging schema changes").

An analyst tries the policy `sum` on a branch, and sets `conflict` again. Meanwhile the node gets that policy for good. The branch's merge removes it, and no
conflict says so. The control tries the policy `latest`, which the merge omits.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

POLICY = "latest" if IS_CONTROL else "sum"
(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge=conflict', note VARCHAR(20))", "INSERT INTO stock VALUES (1, 100, '')")
node.commit_statements(
    "CALL mesh_branch('study')",
    "USE `main@study`",
    f"CALL mesh_set_policy('stock', 'quantity', '{POLICY}')",
    "CALL mesh_set_policy('stock', 'quantity', 'conflict')",
    "UPDATE stock SET note = 'checked'",
    "USE main",
    f"CALL mesh_set_policy('stock', 'quantity', '{POLICY}')",
    "CALL mesh_merge('study')",
)
assert_rows_or_conflict(node, "SELECT policy FROM mesh_policies", [[POLICY]])
