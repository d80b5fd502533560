"""A healthy replacement server stops answering SQL when it applies a bundle of a laptop that had synced with its revoked predecessor.

The laptop knows of the revocation and the replacement, but bases its bundle on the revoked key's vector. The replacement takes that as its own loss.
It stays unavailable after it has received every commit of the laptop. CASE_CONTROL=1 gives the replacement another name.
"""

import signal

from harness import IS_CONTROL, Node, print_line, report_result
from nodes import Server, attach_node, run_checked, send_bundle, sync_checked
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
for sender, recipient in [(a, laptop), *[(laptop, replacement), (replacement, laptop)] * 3]:
    result = send_bundle(sender, recipient)
    print_line(f"bundle from {sender.name} to {recipient.name}: exit_status={result.returncode} {result.stderr.strip()}")
rows = try_statement(replacement, "SELECT id FROM visits")
report_result(rows == [["1"]], "[['1']] on the replacement", rows)
