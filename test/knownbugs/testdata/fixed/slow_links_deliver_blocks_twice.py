"""Sync does not fill links with duplicates (the brief); this reproduces the known duplicates of the fleet runs without any fault.

A remote clinic has links of 48 kbit/s to three servers. Six laptops return to those servers with 45 kB of commits each. A block that waits 2 s in a link's
own queue is requested from a second neighbour, and both copies arrive. CASE_CONTROL=1 makes the links 800 kbit/s.
"""

import os
import time

from api import get_status
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import wait_until
from proxy import Proxy

BYTES_PER_SECOND, COMMIT_COUNT, MAX_PERCENT = 100000 if IS_CONTROL else 6000, 90, 20

nodes = create_cluster(10, "CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, body BLOB)")
sync_nodes(*nodes)
servers, remote, laptops = nodes[:3], nodes[3], nodes[4:]
for laptop in laptops:
    for _ in range(COMMIT_COUNT):
        laptop.run_query(f"INSERT INTO notes (body) VALUES (X'{os.urandom(500).hex()}')")
for node, peers in [(server, servers[:1]) for server in servers[1:]] + [(remote, [Proxy(server, BYTES_PER_SECOND) for server in servers])]:
    node.stop_process()
    node.start_process(*[flag for peer in peers for flag in ("--peer", peer.sync_address)])
time.sleep(3)
for index, laptop in enumerate(laptops):
    sync_nodes(laptop, servers[index % len(servers)])
if not wait_until(lambda: int(remote.get_value("SELECT COUNT(*) FROM notes")) == COMMIT_COUNT * len(laptops), 200):
    raise RuntimeError("the remote clinic did not catch up: timeout=200s")
time.sleep(3)
percent = 100 * get_status(remote)["duplicate_commits_received"] / (COMMIT_COUNT * len(laptops))
report_result(percent <= MAX_PERCENT, f"duplicate commits of at most {MAX_PERCENT}%", f"{percent:.0f}%")
