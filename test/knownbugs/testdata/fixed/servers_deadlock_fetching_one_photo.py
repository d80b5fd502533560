"""A query fetches a missing photo or fails, and "a slow, stalled or damaged peer holds back only itself" (docs/concepts/lazy-values.md).

A laptop has offered its photos to two servers, and sleeps during the upload. Queries on both servers read the same photos. For one that is not in
transfer, each server asks the other, and each answers only after its own download, which is that request. Both queries hang, also after the laptop has
returned on a fast link, and the photo reaches neither server. The control queries only one server.
"""

import contextlib
import os
import signal
import threading
import time

from api import get_request
from harness import Connection, IS_CONTROL, Node, report_result
from nodes import Server, restart_node, sync_checked, wait_until
from proxy import Proxy, advertise_through_proxy
from queries import PHOTOS_TABLE, try_statement

north = Server("north")
north.run_query(PHOTOS_TABLE)
servers, laptop = [north, Server("south", north)], Node("laptop", north)
server_proxies = [advertise_through_proxy(server, 10**9) for server in servers]
laptop_proxies = [Proxy(server.sync_address, 200_000) for server in servers]
sync_checked(*servers)
for row_id in range(1, 10):
    laptop.run_query(f"INSERT INTO photos VALUES ({row_id}, '', x'{os.urandom(4_000_000).hex()}')")
restart_node(laptop, "--peer", laptop_proxies[0].sync_address, "--peer", laptop_proxies[1].sync_address)
if not wait_until(lambda: all(get_request(server, "status")[1]["missing_value_count"] == 9 for server in servers)):
    raise RuntimeError("the servers have not received the 9 rows: timeout=20s")
time.sleep(2)
laptop.process.send_signal(signal.SIGSTOP)
for proxy in laptop_proxies:
    proxy.is_paused = True
time.sleep(1)
for index, server in enumerate(servers):  # A server notices the laptop's silence after it has sent it something.
    server.run_query(f"INSERT INTO photos VALUES ({10 + index}, 'no image', NULL)")
time.sleep(6)
results = []


def read_photo(connection: Connection, row_id: int) -> None:
    with contextlib.suppress(OSError):  # The nodes are killed at the exit.
        results.append(try_statement(connection, f"SELECT LENGTH(image) FROM photos WHERE id = {row_id}"))


readers = [threading.Thread(target=read_photo, args=(server.open_connection(), row_id), daemon=True) for row_id in range(1, 10) for server in servers[: 1 if IS_CONTROL else 2]]
for proxy in server_proxies:  # This delay makes the requests of the two servers cross.
    proxy.delay_seconds = 0.2
for reader in readers:
    reader.start()
time.sleep(2)
for proxy in server_proxies + laptop_proxies:
    proxy.delay_seconds, proxy.bytes_per_second, proxy.is_paused = 0, 10**9, False
laptop.process.send_signal(signal.SIGCONT)
wait_until(lambda: len(results) == len(readers), 35)
missing_keys = [server.run_query("SELECT row_key FROM mesh_missing_values") for server in servers]
report_result(len(results) == len(readers), f"{len(readers)} finished queries, 35 s after the laptop's return", f"{len(results)}, missing on the servers {missing_keys}")
