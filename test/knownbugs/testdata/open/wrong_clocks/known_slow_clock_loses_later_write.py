"""A laptop that knows that its clock is slow loses its later write under `latest`, without a conflict.

Promise: if a node knows that its clock differs from its servers', a hidden write with a later time is an `update` conflict, whichever clock is right.

In the control the laptop's clock is correct.
"""

from harness import IS_CONTROL, Node, assert_rows_or_conflict
from nodes import Server, advance_clock, restart_node, sync_with_peer

server = Server("server")
server.commit_statements(
    "CREATE TABLE visits (id INT PRIMARY KEY, status INT)", "CALL mesh_set_policy('visits', 'status', 'latest')", "INSERT INTO visits VALUES (1, 0)"
)
laptop = Node("laptop", server)
restart_node(laptop, "--clock-offset", "0s" if IS_CONTROL else "-2h")
sync_with_peer(server, laptop)
advance_clock()
server.run_query("UPDATE visits SET status = 1 WHERE id = 1")
advance_clock()
laptop.run_query("UPDATE visits SET status = 2 WHERE id = 1")
sync_with_peer(server, laptop)
assert_rows_or_conflict(server, "SELECT status FROM visits WHERE id = 1", [["2"]])
