"""`repair` must copy the readable rows of a node-local table and name the table, or refuse (local-tables.md).

Steps: a laptop writes 5 rows to a node-local table. `gc` has pruned the commit that created the table, as on any node after the
retention period. One sector of another table's rows is zeroed. `repair` without --peer exits 0 and prints "No unsent edit is lost.".
After the next sync the table is empty, although none of its rows was damaged. CASE_CONTROL=1 passes --peer to the first `repair`.
"""

import os

from disk_faults import zero_table_sector
from harness import IS_CONTROL, Node, report_result, sync_nodes
from nodes import run_checked, run_logged

server = Node("server")
server.commit_statements("CREATE TABLE visits (id INT PRIMARY KEY, note VARCHAR(80))", "CREATE TABLE outbox (id INT PRIMARY KEY, message VARCHAR(80))", "CALL mesh_set_local('outbox')")
server.insert_rows("visits:id,note", 20000, lambda row_id: f"{row_id},{os.urandom(24).hex()}")
laptop = Node("laptop", server)
for row_id in range(5):
    laptop.run_query(f"INSERT INTO outbox VALUES ({row_id}, 'reminder {row_id}')")
sync_nodes(laptop, server)
run_checked(laptop, "gc", "--older-than", "0s")
laptop.stop_process()
zero_table_sector(laptop)

if IS_CONTROL or run_logged(laptop, "repair").returncode:
    run_logged(laptop, "repair", "--peer", server.sync_address)
run_checked(laptop, "sync", "--peer", server.sync_address)
laptop.start_process()
row_count = int(laptop.get_value("SELECT COUNT(*) FROM outbox"))
report_result(row_count == 5, "row_count=5 in the node-local table", f"row_count={row_count}")
