"""After one node's `repair`, another node's acknowledged revert of a `sum` difference has no effect, and no conflict is open.

A mistake subtracts 30 from 100. The laptop reverts it and undoes that revert, offline. The server reverts it later. Without the damage, that is an `update` conflict.
The control omits the damage.
"""

from harness import assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock
from repaired_nodes import VISITS_TABLE, crash_and_repair, insert_unrelated_row

server, laptop = create_cluster(2, VISITS_TABLE, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT COMMENT 'mesh:merge=sum')", "INSERT INTO stock VALUES (1, 100)")
mistake = server.commit_statements("UPDATE stock SET quantity = quantity - 30")
sync_nodes(server, laptop)
insert_unrelated_row(server)
revert = laptop.commit_statements(f"CALL mesh_revert('{mistake}')")
laptop.run_query(f"CALL mesh_revert('{revert}')")
advance_clock()
server.run_query(f"CALL mesh_revert('{mistake}')")
crash_and_repair(server)
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT quantity FROM stock", [["100"]])
