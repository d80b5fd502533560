"""A scoped laptop can fetch the values of its rows and conflicts (docs/concepts/lazy-values.md).

A server and a scoped laptop insert one key of the same scope, with different photos. The laptop, which lacks the server's photo, overwrites the shown one by
a plain UPDATE. That commit repeats the replaced reference as a pending version, without its bytes, so the server refuses that photo to every scoped node:
`prefetch` reports it as unavailable, and `choose` of it is refused. The control omits the UPDATE.
"""

from harness import IS_CONTROL, report_result
from nodes import Server, join_scoped_node, sync_checked

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, portrait LONGBLOB COMMENT 'mesh:merge=lazy')", "CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')"
)
laptop = join_scoped_node("laptop", server, "north")
laptop.run_query("INSERT INTO patients VALUES (1, 1, REPEAT('a', 20000))")
server.run_query("INSERT INTO patients VALUES (1, 1, REPEAT('b', 20000))")
sync_checked(laptop, server)
if not IS_CONTROL:
    laptop.run_query("UPDATE patients SET portrait = REPEAT('c', 20000)")
sync_checked(laptop, server)
status, progress = laptop.post_request("prefetch", {"peer": server.sync_address}, laptop.token)
if status != 200:
    raise RuntimeError(f"POST /prefetch returned status {status}: {progress}")
report_result(progress["unavailable"]["count"] == 0, "no unavailable value", f"unavailable={progress['unavailable']}, conflict_count={laptop.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
