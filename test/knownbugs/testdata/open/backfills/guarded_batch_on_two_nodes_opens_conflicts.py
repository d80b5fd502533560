"""Two nodes fill an added number from equal rows, in batches by key that skip the filled rows. Their equal results conflict. The control has no guard."""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

nodes = create_cluster(2, "CREATE TABLE orders (id INT PRIMARY KEY, state VARCHAR(9))", "INSERT INTO orders VALUES (1, 'open'), (2, 'stopped')")
guard = "" if IS_CONTROL else " AND flag = 0"
for node in nodes:
    node.commit_statements("ALTER TABLE orders ADD flag INT NOT NULL DEFAULT 0", f"UPDATE orders SET flag = LENGTH(state) WHERE id BETWEEN 1 AND 9{guard}")
sync_nodes(*nodes)
conflicts = nodes[0].run_query("SELECT kind, row_key FROM mesh_conflicts")
report_result(conflicts == [], "no conflict", conflicts)
