"""A write that a server holds is acknowledged under mesh_min_replicas = 1.

An offline insert of a photo ends in 1180. The server then gets the photo, deletes its row and collects it. Later writes to the table must not wait for it.
CASE_CONTROL=1 leaves out the collection.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_checked, sync_checked
from queries import PHOTOS_TABLE, get_error_code

server = Server("server")
server.commit_statements(PHOTOS_TABLE, "INSERT INTO photos VALUES (1, 'note', NULL)")
laptop = Node("laptop", server)
laptop.run_query("SET mesh_min_replicas = 1, mesh_replica_timeout = 1")
get_error_code(laptop, "INSERT INTO photos VALUES (2, 'wound', REPEAT('z', 50000))")
restart_node(laptop, "--peer", server.sync_address)
sync_checked(laptop, server)
server.run_query("DELETE FROM photos WHERE id = 2")
sync_checked(laptop, server)
if not IS_CONTROL:
    run_checked(server, "gc", "--older-than", "0s")
laptop.run_query("SET mesh_min_replicas = 1, mesh_replica_timeout = 30")
error_codes: list[int | None] = [get_error_code(laptop, f"UPDATE photos SET caption = '{index}' WHERE id = 1") for index in range(2)]
report_result(error_codes == [None, None], "no error", f"{error_codes=}")
