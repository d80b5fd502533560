"""A lost server's confirmations outlast its replacement if the operator follows sync.md: "To replace a lost disk, invite the same name again".

Server b confirms a laptop's commit and photo, and is destroyed. Its replacement enrols under that name with a new key, and the laptop learns of
that by a bundle from server a. It holds the only copies, and `status` says "Only here: nothing". CASE_CONTROL=1 revokes b first.
"""

import hashlib
import signal

from harness import IS_CONTROL, Node, report_result
from nodes import Server, attach_node, run_checked, send_bundle, sync_checked

a = Server("a")
a.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
b = Server("b", a)
sync_checked(b, a)
laptop = Node("laptop", a)
laptop.run_query(f"INSERT INTO photos VALUES (1, X'{hashlib.shake_128(b'photo').hexdigest(50000)}')")
sync_checked(laptop, b)
b.stop_process(signal.SIGKILL)
if IS_CONTROL:
    run_checked(a, "members revoke", "b")
replacement = attach_node("b", "replacement", Server)
run_checked(replacement, "join", "--invite", run_checked(a, "invite", "--name", "b").strip(), "--peer", a.sync_address)
replacement.start_process()
sync_checked(replacement, a)
if (result := send_bundle(a, laptop)).returncode:
    raise RuntimeError(f"the bundle from a to laptop failed: {result.stderr}")
if (row_counts := [node.get_value("SELECT COUNT(*) FROM photos") for node in (a, replacement)]) != ["0", "0"]:
    raise RuntimeError(f"a server holds the row: row_counts={row_counts}")
status = laptop.get_json("status")
counts = [status["unconfirmed_commit_count"], status["unconfirmed_value_count"]]
report_result(counts == [1, 1], "unconfirmed [commit, value] counts [1, 1]", counts)
