"""A write that two servers hold is acknowledged under mesh_min_replicas = 2.

An offline insert of a photo ends in 1180. Both servers then get the photo, its row is deleted, and one of them collects it. CASE_CONTROL=1 leaves out the collection.
"""

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_checked, sync_checked
from queries import PHOTOS_TABLE, get_error_code

north = Server("north")
north.commit_statements(PHOTOS_TABLE, "INSERT INTO photos VALUES (1, 'note', NULL)")
south = Server("south", north)
laptop = Node("laptop", north)
laptop.run_query("SET mesh_min_replicas = 2, mesh_replica_timeout = 1")
get_error_code(laptop, "INSERT INTO photos VALUES (2, 'wound', REPEAT('z', 50000))")
restart_node(laptop, "--peer", north.sync_address, "--peer", south.sync_address)
for server in (north, south):
    sync_checked(laptop, server)
north.run_query("DELETE FROM photos WHERE id = 2")
for server in (north, south):
    sync_checked(laptop, server)
sync_checked(north, south)
if not IS_CONTROL:
    run_checked(north, "gc", "--older-than", "0s")
laptop.run_query("SET mesh_min_replicas = 2, mesh_replica_timeout = 5")
error_code: int | None = get_error_code(laptop, "UPDATE photos SET caption = 'edited' WHERE id = 1")
report_result(error_code is None, "no error", f"{error_code=}")
