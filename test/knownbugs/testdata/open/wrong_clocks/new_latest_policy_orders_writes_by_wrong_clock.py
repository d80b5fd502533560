"""After one commit from a fast clock, a column that gets the policy `latest` shows the earlier of two offline writes, without a conflict.

Promise: a wrong clock affects only its own node's writes, and of two SQL writes under `latest` the later is shown.
Both writers have correct clocks, and have not yet received the policy, so their writes record no wall time.

In the control no clock is wrong.
"""

from harness import IS_CONTROL, Node, assert_rows_or_conflict
from nodes import Server, advance_clock, restart_node, sync_with_peer

server = Server("server")
server.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY, status INT)", "INSERT INTO visits VALUES (1, 0), (2, 0)")
fast_laptop, first_laptop, second_laptop = (Node(name, server) for name in ("fast", "first", "second"))
restart_node(fast_laptop, "--clock-offset", "0s" if IS_CONTROL else "8760h")
fast_laptop.run_query("INSERT INTO visits VALUES (3, 0)")
sync_with_peer(server, fast_laptop, first_laptop, second_laptop)
server.run_query("CALL mesh_set_policy('visits', 'status', 'latest')")
for _ in range(9):
    first_laptop.run_query("UPDATE visits SET status = status + 1 WHERE id = 2")
first_laptop.run_query("UPDATE visits SET status = 1 WHERE id = 1")
advance_clock()
second_laptop.run_query("UPDATE visits SET status = 2 WHERE id = 1")
sync_with_peer(server, first_laptop, second_laptop)
assert_rows_or_conflict(server, "SELECT status FROM visits WHERE id = 1", [["2"]])
