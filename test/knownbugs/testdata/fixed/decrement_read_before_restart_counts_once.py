"""Two clients each read a stock of 10 and write 9. If their nodes restart in between, the two decrements count once, without a conflict. The control omits the restarts."""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import restart_node

nodes = create_cluster(2, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO stock VALUES (1, 10)")
for node in nodes:
    quantity = int(node.get_value("SELECT quantity FROM stock WHERE id = 1"))
    if not IS_CONTROL:
        restart_node(node)
    node.run_query(f"UPDATE stock SET quantity = {quantity - 1} WHERE id = 1")
sync_nodes(*nodes)
assert_rows_or_conflict(nodes[0], "SELECT quantity FROM stock", [["8"]])
