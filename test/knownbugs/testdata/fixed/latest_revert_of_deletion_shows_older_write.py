"""Under `latest`, of two SQL writes the later is shown, and every write is shown, in a conflict, or replaced by somebody who saw it.

An offline laptop writes a ward, and the server later writes another. The server deletes the patient by mistake and reverts that. After a sync all nodes show
the older ward, and no conflict holds the newer. The control omits the deletion and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, ward VARCHAR(10) COMMENT 'mesh:merge=latest')", "INSERT INTO patients VALUES (1, 'first')")
laptop.run_query("UPDATE patients SET ward = 'older'")
advance_clock()
server.run_query("UPDATE patients SET ward = 'newer'")
if not IS_CONTROL:
    server.run_query(f"CALL mesh_revert('{server.commit_statements('DELETE FROM patients')}')")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT ward FROM patients", [["newer"]])
