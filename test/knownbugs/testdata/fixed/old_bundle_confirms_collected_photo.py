"""A photo counts under "Only here" until a server holds it, and repeating a bundle is harmless (docs/concepts/lazy-values.md).

A laptop and its server sync by bundle. The server confirms a photo, the laptop deletes its row, and the server collects it. The laptop reverts the
deletion, so it has the only copy. It then applies the server's first bundle again, whose confirmation marks the photo as safe: status shows
no value under "Only here", and the next bundle has the row without the photo. The control does not repeat the bundle.
"""

import os
from typing import Any

from harness import IS_CONTROL, Node, ROOT_DIRECTORY, report_result
from nodes import Server, run_checked
from queries import PHOTOS_TABLE, compute_digest, try_statement


def transfer_bundle(writer: Node, recipient: Node, file_name: str) -> Any:
    path = os.path.join(ROOT_DIRECTORY, file_name)
    run_checked(writer, "bundle write", recipient.name, path)
    run_checked(recipient, "bundle apply", path)
    return path


server = Server("server")
server.run_query(PHOTOS_TABLE)
laptop = Node("laptop", server)
photo = os.urandom(100_000)
laptop.run_query(f"INSERT INTO photos VALUES (1, 'wound', x'{photo.hex()}')")
transfer_bundle(laptop, server, "upload1")
first_answer = transfer_bundle(server, laptop, "answer1")
deletion = laptop.commit_statements("DELETE FROM photos")
transfer_bundle(laptop, server, "upload2")
run_checked(server, "gc", "--older-than", "0s")
laptop.run_query(f"CALL mesh_revert('{deletion}')")
if not IS_CONTROL:
    laptop.run_command("bundle apply", first_answer)
transfer_bundle(laptop, server, "upload3")
unconfirmed_count = laptop.get_json("status")["unconfirmed_value_count"]
rows = try_statement(server, "SELECT SHA2(image, 256) FROM photos")
report_result(
    unconfirmed_count > 0 or rows == [[compute_digest(photo)]], "unconfirmed_value_count>0, or the photo on the server", f"unconfirmed_value_count={unconfirmed_count}, and on the server {rows}"
)
