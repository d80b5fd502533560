"""A confirmation ends when the member that gave it "joins again as a new node" (sync.md, "Progress"; lazy-values.md, "When a value is safe").

Server b receives a laptop's commit and photo by bundle, writes its answer, and loses its disk. A replacement joins under its name. The laptop applies
a bundle of server a, which has the enrolment, and then the answer of the lost server. CASE_CONTROL=1 applies the two bundles in the other order.
"""

import hashlib
import os
import signal

from harness import IS_CONTROL, ROOT_DIRECTORY, Node, report_result
from nodes import Server, attach_node, run_checked, send_bundle, sync_checked

a = Server("a")
a.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
b = Server("b", a)
laptop = Node("laptop", a)
sync_checked(b, a)
laptop.run_query(f"INSERT INTO photos VALUES (1, X'{hashlib.shake_128(b'photo').hexdigest(50000)}')")
send_bundle(laptop, b).check_returncode()
paths = [os.path.join(ROOT_DIRECTORY, name) for name in ("a.bundle", "b.bundle")]
run_checked(b, "bundle write", "laptop", paths[1])
b.stop_process(signal.SIGKILL)
replacement = attach_node("b", "replacement", Server)
run_checked(replacement, "join", "--invite", run_checked(a, "invite", "--name", "b").strip(), "--peer", a.sync_address)
replacement.start_process()
sync_checked(replacement, a)
run_checked(a, "bundle write", "laptop", paths[0])
for path in reversed(paths) if IS_CONTROL else paths:
    result = laptop.run_command("bundle apply", path)
    if path == paths[0]:  # Refusing the bundle of the lost server is correct.
        result.check_returncode()
if (row_counts := [node.get_value("SELECT COUNT(*) FROM photos") for node in (a, replacement)]) != ["0", "0"]:
    raise RuntimeError(f"a server holds the row: row_counts={row_counts}")
laptop.stop_process()
laptop.start_process()
status = laptop.get_json("status")
counts = [status["unconfirmed_commit_count"], status["unconfirmed_value_count"]]
report_result(counts == [1, 1], "unconfirmed [commit, value] counts [1, 1]", counts)
