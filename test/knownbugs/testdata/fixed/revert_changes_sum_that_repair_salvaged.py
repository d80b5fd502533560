"""After `repair`, the revert of an old `sum` difference changes a later replacing write, without a conflict.

A mistake subtracts 30 from 100. A laptop clears the stock and enters a count of 40, and is repaired. The revert of the mistake then shows 70. Without the damage it keeps 40, in a conflict.
The control omits the damage.
"""

from harness import assert_rows_or_conflict, create_cluster, sync_nodes
from repaired_nodes import VISITS_TABLE, crash_and_repair, insert_unrelated_row

server, laptop = create_cluster(2, VISITS_TABLE, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
mistake = server.commit_statements("UPDATE stock SET quantity = quantity - 30")
sync_nodes(server, laptop)
insert_unrelated_row(laptop)
laptop.commit_statements("UPDATE stock SET quantity = NULL", "UPDATE stock SET quantity = 40")
crash_and_repair(laptop, "--allow-partial")  # the lost commit can have copied the cleared value
sync_nodes(server, laptop)
server.run_query(f"CALL mesh_revert('{mistake}')")
assert_rows_or_conflict(server, "SELECT quantity FROM stock", [["40"]])
