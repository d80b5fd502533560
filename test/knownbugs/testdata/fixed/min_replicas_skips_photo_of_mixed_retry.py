"""`mesh_min_replicas` acknowledges no retry before the photo of its first attempt is on a server.

Steps: a laptop is linked only to another laptop. Its conditional insert of a photo times out. After a restart, the retry matches nothing, and inserts
another row of the table. CASE_CONTROL=1 leaves out that row.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import Server, restart_node
from queries import PHOTOS_TABLE, try_statement

SETTINGS = "SET mesh_min_replicas = 1, mesh_replica_timeout = 2"
ATTEMPT = "INSERT INTO photos SELECT 1, 'wound', REPEAT('x', 20000) FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM photos WHERE id = 1)"

server = Server("server")
server.run_query(PHOTOS_TABLE)
laptop, colleague = Node("laptop", server), Node("colleague", server)
server.stop_process()
laptop.run_query(SETTINGS)
if not isinstance(first_result := try_statement(laptop, ATTEMPT), SqlError):
    raise RuntimeError(f"the first attempt was acknowledged: result={first_result}")
laptop.run_query("SET mesh_min_replicas = 0")
laptop.run_query("CREATE TABLE audit (id INT PRIMARY KEY)")
restart_node(laptop, "--peer", colleague.sync_address)
laptop.commit_statements(SETTINGS, "BEGIN", ATTEMPT, "SELECT 1" if IS_CONTROL else "INSERT INTO photos VALUES (2, 'note', NULL)")
result = try_statement(laptop, "COMMIT")
report_result(isinstance(result, SqlError) and result.args[0] == 1180, "error 1180", result)
