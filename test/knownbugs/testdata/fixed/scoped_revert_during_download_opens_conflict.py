"""On a scoped node, a revert works for the commits since the last sync, and is otherwise refused (docs/concepts/scopes.md).

A download includes the commit, and evicts its audit row, while the revert waits for a table lock. The revert must not open a conflict
between the insert and itself. The control has no download.
"""

import threading

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer, wait_until
from queries import list_conflicts, try_statement

server = create_clinic_server("CREATE TABLE audit (id BIGINT AUTO_INCREMENT PRIMARY KEY, text VARCHAR(40))")
laptop = join_scoped_node("laptop", server, "north")
commit = laptop.commit_statements("BEGIN", "UPDATE visits SET dose = 7 WHERE id = 10", "INSERT INTO audit (text) VALUES ('visit 10')", "COMMIT")
lock_holder = laptop.open_connection()
lock_holder.run_query("LOCK TABLES visits WRITE")
revert = threading.Thread(target=try_statement, args=(laptop.open_connection(), f"CALL mesh_revert('{commit}')"))
revert.start()
assert wait_until(lambda: "mesh_revert" in str(laptop.run_query("SHOW PROCESSLIST")))
if not IS_CONTROL:
    sync_with_peer(server, laptop)
lock_holder.run_query("UNLOCK TABLES")
revert.join()
sync_with_peer(server, laptop)
conflicts = list_conflicts(server)
report_result(not conflicts, "conflicts=[]", f"conflicts={conflicts}")
