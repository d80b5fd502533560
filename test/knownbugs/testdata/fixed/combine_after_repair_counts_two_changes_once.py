"""After `repair` has committed a computed edit again, `combine` counts it and another node's equal change once, and closes the conflict.

Each node appends 'morphine 5 mg given': the laptop with CONCAT, the server by saving the whole text, with another changed line.
The control omits the damage, and `combine` then refuses.
"""

from harness import assert_rows_or_conflict, create_cluster, sync_nodes
from queries import get_conflict_id, try_statement
from repaired_nodes import VISITS_TABLE, crash_and_repair, insert_unrelated_row

server, laptop = create_cluster(2, VISITS_TABLE, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "INSERT INTO notes VALUES (1, 'ward 1\\n-\\ndoses:')")
insert_unrelated_row(laptop)
laptop.run_query("UPDATE notes SET body = CONCAT(body, '\\nmorphine 5 mg given')")
server.run_query("UPDATE notes SET body = 'ward 2\\n-\\ndoses:\\nmorphine 5 mg given'")
crash_and_repair(laptop)
sync_nodes(server, laptop)
try_statement(server, f"CALL mesh_resolve('{get_conflict_id(server)}', 'combine')")
assert_rows_or_conflict(server, "SELECT body FROM notes", [["ward 2\n-\ndoses:\nmorphine 5 mg given\nmorphine 5 mg given"]])
