"""An acknowledged write on a branch is durable, and `gc --evict-values` must not lose a photo (docs/concepts/lazy-values.md).

On a laptop's branch, a photo is copied to another row. `gc --evict-values` removes its file, because two servers hold it for the original row.
No server knows the branch. The original row is deleted, and the servers collect it. The branch's row is then unreadable and its merge is refused, for good.
The control does not evict.
"""

import os

from harness import IS_CONTROL, Node, report_result
from nodes import create_dialable_server, restart_node, run_checked, sync_checked
from queries import PHOTOS_TABLE, compute_digest, try_statement

north = create_dialable_server("north")
north.run_query(PHOTOS_TABLE)
south, laptop = create_dialable_server("south", north), Node("laptop", north)
restart_node(laptop, "--peer", north.sync_address, "--peer", south.sync_address)
photo = os.urandom(100_000)
laptop.run_query(f"INSERT INTO photos VALUES (1, 'original', x'{photo.hex()}')")
run_checked(laptop, "branch create", "study")
laptop.run_query("INSERT INTO `main@study`.photos SELECT 2, 'study sample', image FROM `main@study`.photos WHERE id = 1")
for server in north, south:
    sync_checked(laptop, server)
sync_checked(south, north)
if not IS_CONTROL:
    print(run_checked(laptop, "gc", "--evict-values"))
north.run_query("DELETE FROM photos WHERE id = 1")
for node in south, laptop:
    sync_checked(node, north)
for server in north, south:
    run_checked(server, "gc", "--older-than", "0s")
rows = try_statement(laptop, "SELECT SHA2(image, 256) FROM `main@study`.photos WHERE id = 2")
print("merge:", laptop.run_command("merge", "study").stderr)
report_result(rows == [[compute_digest(photo)]], "the photo in the branch's row", rows)
