"""With mesh_min_replicas = N, the OK to a write means that N other servers hold its values (docs/concepts/lazy-values.md).

A laptop on a slow link saves a photo with an upsert that also sets a caption. The wait for the photo times out with error 1180. The application
saves the form again, with the same photo and a corrected caption, and gets OK at once, because only the caption is in that commit.
The laptop's disk is then lost, and the server cannot read the photo. The control has a fast link.
"""

import os
import signal

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, restart_node
from proxy import advertise_through_proxy
from queries import PHOTOS_TABLE, compute_digest, try_statement

server = Server("server")
server.run_query(PHOTOS_TABLE)
laptop = Node("laptop", server)
advertise_through_proxy(server, 10**9 if IS_CONTROL else 100_000)
restart_node(laptop, "--peer", server.sync_address)
photo = os.urandom(4_000_000)
laptop.run_query("SET mesh_min_replicas = 1, mesh_replica_timeout = 5")
for caption in "left ankle", "right ankle":
    result = try_statement(laptop, f"INSERT INTO photos VALUES (1, '{caption}', x'{photo.hex()}') ON DUPLICATE KEY UPDATE caption = VALUES(caption), image = VALUES(image)")
    print(f"caption={caption!r}: {result}")
laptop.stop_process(signal.SIGKILL)
rows = try_statement(server, "SELECT SHA2(image, 256) FROM photos")
is_refused = isinstance(result, SqlError) and result.args[0] == 1180
report_result(is_refused or rows == [[compute_digest(photo)]], "error 1180, or the photo on the server", "error 1180" if is_refused else f"OK, and on the server {rows}")
