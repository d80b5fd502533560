"""The same migration on several disconnected nodes counts each step once (schema-changes.md, "Running a migration").

Two nodes run one migration: add a `sum` column, and fill it from another column. After a sync every value is doubled, and no conflict is open.
The control sets the policy after the column is filled.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, boxes INT)", "INSERT INTO stock VALUES (1, 10)")
steps = ["CALL mesh_set_policy('stock', 'tablets', 'sum')", "UPDATE stock SET tablets = boxes * 20"]
for node in (a, b):
    node.commit_statements("ALTER TABLE stock ADD tablets INT NOT NULL DEFAULT 0", *(reversed(steps) if IS_CONTROL else steps))
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT tablets FROM stock", [["200"]])
