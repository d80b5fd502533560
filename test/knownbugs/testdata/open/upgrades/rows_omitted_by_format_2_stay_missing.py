"""A state sync of format 2 that is cut three times, and alternates between two peers, omits rows. After the upgrade, a sync must bring them.

CASE_CONTROL=1 omits the sync with south. MESHDB_FORMAT_2 is a binary of be1e750.
"""

import os
import random

import harness
from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes
from proxy import Proxy

ROW_COUNT = 200000


def sync_until_cut(node: Node, peer: Node, byte_count: int) -> None:
    proxy = Proxy(peer, cut_after_bytes=byte_count)
    node.run_command("sync", "--peer", proxy.sync_address)
    proxy.close_listener()


tested_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_2"]
north, south, laptop = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY, note VARCHAR(64))")
north.insert_rows("patients:id,note", ROW_COUNT, lambda index: f"{index},{random.randbytes(20).hex()}")
sync_nodes(north, south)
for server in (north, south):
    server.run_command("gc", "--older-than", "0s").check_returncode()
sync_until_cut(laptop, north, 800_000)
if not IS_CONTROL:
    sync_until_cut(laptop, south, 800_000)
sync_until_cut(laptop, north, 2_000_000)
north.stop_process()
north.start_process()
sync_nodes(laptop, north)
harness.BINARY = tested_binary
for node in (north, laptop):
    node.stop_process()
    node.start_process()
sync_nodes(laptop, north)
row_count = int(laptop.get_value("SELECT COUNT(*) FROM patients"))
report_result(row_count == ROW_COUNT, ROW_COUNT, row_count)
