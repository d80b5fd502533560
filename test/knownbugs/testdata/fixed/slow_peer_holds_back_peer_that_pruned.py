"""A slow peer holds back only itself, and a request moves to another neighbour after 1 to 2 s (docs/concepts/sync.md).

1. The office writes 3 MB of notes in three processes, and collects those commits. A colleague's laptop retains them.
2. A returning laptop starts to download them from the colleague, at 20 kB/s.
3. It runs `meshdb sync` with the office, over a fast link.

The sync waits for the whole slow download: the pruned commits count as requested, so no state sync starts, and the request cannot
move to a peer that has announced expired commits. CASE_CONTROL=1 omits the collection.
"""

import os
import time

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import wait_until
from proxy import Proxy

ROW_COUNT, TIMEOUT_SECONDS = 90, 30

office, colleague, laptop = create_cluster(3, "CREATE TABLE notes (id INT PRIMARY KEY, body BLOB)")
sync_nodes(office, colleague, laptop)
laptop.stop_process()
for index in range(ROW_COUNT):
    if index % 30 == 0:
        office.stop_process()
        office.start_process()
    office.run_query(f"INSERT INTO notes VALUES ({index}, X'{os.urandom(33000).hex()}')")
sync_nodes(colleague, office)
if not IS_CONTROL and (result := office.run_command("gc", "--older-than", "0s")).returncode:
    raise RuntimeError(result.stderr)
slow_link = Proxy(colleague, bytes_per_second=20000)
laptop.start_process("--peer", slow_link.sync_address)
if not wait_until(lambda: slow_link.downstream_bytes > 30000, 30):
    raise RuntimeError(f"the download did not start: downstream_bytes={slow_link.downstream_bytes}")
start = time.monotonic()
exit_status, _ = laptop.sync_with(office, TIMEOUT_SECONDS)
duration, row_count = time.monotonic() - start, int(laptop.get_value("SELECT COUNT(*) FROM notes"))
report_result(
    exit_status == 0 and row_count == ROW_COUNT, f"exit_status=0 and row_count={ROW_COUNT} within {TIMEOUT_SECONDS} s", f"exit_status={exit_status} and row_count={row_count} after {duration:.1f} s"
)
