"""A laptop of format 3 and an upgraded server run the same CREATE TABLE, whose primary key has a Unicode collation. They must get one table with both rows.

CASE_CONTROL=1 upgrades the laptop first.
"""

from harness import IS_CONTROL, report_result, sync_nodes
from releases import VersionedNode

server = VersionedNode("server", None, True)
laptop = VersionedNode("laptop", server, True)
server.upgrade_release()
if IS_CONTROL:
    laptop.upgrade_release()
for node in (server, laptop):
    node.commit_statements("CREATE TABLE drugs (name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY)", f"INSERT INTO drugs VALUES ('{node.name}')")
laptop.upgrade_release()
sync_nodes(laptop, server)
actual = [server.run_query("SELECT name FROM drugs ORDER BY name"), server.run_query("SELECT kind FROM mesh_conflicts")]
expected = [[["laptop"], ["server"]], []]
report_result(actual == expected, expected, actual)
