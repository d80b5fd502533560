"""A branch shows the values of its base.

A laptop branches without the bytes of a photo. The server overwrites the photo, and collects it before the laptop's next sync. CASE_CONTROL=1 collects after that sync.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_checked, sync_checked
from queries import PHOTOS_TABLE, try_statement

server = Server("server")
server.commit_statements(PHOTOS_TABLE, "INSERT INTO photos VALUES (1, 'wound', REPEAT('x', 20000))")
other_server, laptop = Server("other", server), Node("laptop", server)
laptop.run_query("CALL mesh_branch('study')")
server.run_query("UPDATE photos SET image = NULL")
sync_checked(other_server, server)
if IS_CONTROL:
    sync_checked(laptop, server)
run_checked(server, "gc", "--older-than", "0s")
sync_checked(laptop, server)
restart_node(laptop, "--peer", server.sync_address)
lengths = try_statement(laptop, "SELECT LENGTH(TO_BASE64(image)) > 20000 FROM `main@study`.photos")
report_result(lengths == [["1"]], "the photo on the branch", lengths)
