"""A branch is private, and nothing on it syncs.

A laptop writes a photo on a branch only, and then a bundle for its server. The bundle carries the photo, and the server stores it in its directory.
The control writes the bundle before the photo.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import Server, run_checked
from queries import PHOTOS_TABLE

server = Server("server")
server.run_query(PHOTOS_TABLE)
laptop = Node("laptop", server)
photo, bundle_path = os.urandom(100_000), laptop.directory + ".bundle"
run_checked(laptop, "branch create", "study")
if IS_CONTROL:
    run_checked(laptop, "bundle write", "server", bundle_path)
laptop.run_query(f"INSERT INTO `main@study`.photos VALUES (1, 'private', x'{photo.hex()}')")
if not IS_CONTROL:
    run_checked(laptop, "bundle write", "server", bundle_path)
output = run_checked(server, "bundle apply", bundle_path).strip()
copy_count = sum(os.path.isfile(path) and open(path, "rb").read() == photo for path in glob.glob(server.directory + "/values/*"))
report_result(copy_count == 0, "copy_count=0 on the server", f"copy_count={copy_count}, after {output!r}")
