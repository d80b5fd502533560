"""After `repair`, a laptop's acknowledged deletion is lost without a conflict if another node has saved that row twice with REPLACE.

The server has never received the deletion. `repair` reports it as salvaged and complete, and the row is shown again on both nodes.
The control omits the damage, and hides the row in a `delete` conflict.
"""

from harness import assert_rows_or_conflict, create_cluster, sync_nodes
from repaired_nodes import VISITS_TABLE, crash_and_repair, insert_unrelated_row

server, laptop = create_cluster(2, VISITS_TABLE, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 5)")
insert_unrelated_row(laptop)
laptop.run_query("DELETE FROM prescriptions WHERE id = 1")
server.commit_statements("REPLACE INTO prescriptions VALUES (1, 6)", "REPLACE INTO prescriptions VALUES (1, 7)")
crash_and_repair(laptop, "--allow-partial")
sync_nodes(server, laptop)
assert_rows_or_conflict(laptop, "SELECT * FROM prescriptions", [])
