"""A healthy replacement server stops answering SQL after a complete `sync` by a laptop that had synced with its revoked predecessor.

The other server is out of reach, as in a clinic without a connection. The replacement has lost nothing, and holds every commit.
CASE_CONTROL=1 gives the replacement another name.
"""

import signal

from harness import IS_CONTROL, Node, report_result
from nodes import Server, attach_node, run_checked, sync_checked, wait_until
from queries import try_statement

a = Server("a")
a.run_query("CREATE TABLE visits (id INT PRIMARY KEY)")
b = Server("b", a)
sync_checked(b, a)
laptop = Node("laptop", a)
laptop.run_query("INSERT INTO visits VALUES (1)")
sync_checked(laptop, b)
b.stop_process(signal.SIGKILL)
run_checked(a, "members revoke", "b")
replacement = attach_node("c" if IS_CONTROL else "b", "replacement", Server)
run_checked(replacement, "join", "--invite", run_checked(a, "invite", "--name", replacement.name).strip(), "--peer", a.sync_address)
replacement.start_process()
sync_checked(replacement, a)
a.stop_process()
for _ in range(2):
    sync_checked(laptop, replacement)
is_serving = wait_until(lambda: try_statement(replacement, "SELECT id FROM visits") == [["1"]], timeout=10)
report_result(is_serving, "[['1']] on the replacement", try_statement(replacement, "SELECT id FROM visits"))
