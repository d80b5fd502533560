"""Below the disk reserve, reads must work (retention.md, "A full disk"). A linked laptop cannot read a lazy value that it must fetch. Needs root.

With CASE_CONTROL=1 the disk is not filled.
"""
from api import get_status
from disk_faults import fill_disk, mount_small_disk
from harness import IS_CONTROL, ROOT_DIRECTORY, Node, report_result
from nodes import Server, restart_node, wait_until
from queries import try_statement

filler_path = mount_small_disk(ROOT_DIRECTORY + "/laptop", 256)
server = Server("server")
server.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')", "INSERT INTO photos VALUES (1, REPEAT('x', 50000))")
laptop = Node("laptop", server)
restart_node(laptop, "--peer", server.sync_address)
if not wait_until(lambda: get_status(laptop)["sync"]["state"] == "complete"):
    raise RuntimeError("the laptop has no link")
if not IS_CONTROL:
    fill_disk(filler_path, free_mib=24)
result = try_statement(laptop, "SELECT image = REPEAT('x', 50000) FROM photos")
report_result(result == [["1"]], [["1"]], result)
