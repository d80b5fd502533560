"""Sync resumes by itself about a second after an outage, and a node that lacks pruned commits gets a state sync (docs/concepts/sync.md).

1. A laptop returns to the hub with three imports. The hub starts to relay them to a remote clinic, whose link is then cut.
2. The hub runs `gc`, and adds a row. The link returns.

The clinic then receives nothing for 5 minutes, over a working link. It has claimed the relayed commits, so it starts no state
sync, and it gives no claim to a peer that has announced expired commits. CASE_CONTROL=1 omits the collection.
"""

import os
import time

from api import get_status
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import wait_until
from proxy import Proxy

ROW_COUNT, TIMEOUT_SECONDS = 3000, int(os.environ.get("TIMEOUT_SECONDS", 30))

hub, clinic, laptop = create_cluster(3, "CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR(400))")
sync_nodes(hub, clinic, laptop)
laptop.insert_rows("notes:id,body", ROW_COUNT, lambda index: f"{index},{os.urandom(200).hex()}", batch_size=ROW_COUNT // 3)
link = Proxy(hub, bytes_per_second=20000)
clinic.stop_process()
clinic.start_process("--peer", link.sync_address)
if not wait_until(lambda: get_status(clinic)["sync"]["state"] == "complete", 30):
    raise RuntimeError("the clinic did not connect: timeout=30s")
sync_nodes(laptop, hub)
if not wait_until(lambda: link.downstream_bytes > 40000, 30):
    raise RuntimeError(f"the relay did not start: downstream_bytes={link.downstream_bytes}")
link.is_open = False
link.cut_connections()
time.sleep(3)
if not IS_CONTROL:
    hub.run_command("gc", "--older-than", "0s").check_returncode()
hub.run_query("INSERT INTO notes VALUES (-1, 'later')")
link.is_open, link.bytes_per_second, start = True, None, time.monotonic()


def count_rows() -> int:
    return int(clinic.get_value("SELECT COUNT(*) FROM notes"))


is_correct = wait_until(lambda: count_rows() == ROW_COUNT + 1, TIMEOUT_SECONDS)
report_result(
    is_correct, f"row_count={ROW_COUNT + 1} within {TIMEOUT_SECONDS} s", f"row_count={count_rows()} after {time.monotonic() - start:.0f} s, with link_count={len(get_status(clinic)['links'])}"
)
