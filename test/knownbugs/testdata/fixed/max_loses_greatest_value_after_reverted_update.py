"""A `max` column shows its greatest value, and the revert of an update returns the prior value. The manual exempts only a later edit.

An offline laptop records a visit in February. The server then records one in May, overwrites that by mistake, and reverts the mistake.
After a sync all nodes show February, the oldest write, and May is in no conflict. With the policy `latest`, the older write wins in the same way.
The control syncs before the revert, and shows May.
"""

import time

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, last_visit DATE)", "CALL mesh_set_policy('patients', 'last_visit', 'max')", "INSERT INTO patients VALUES (1, '2026-01-01')"
)
laptop.run_query("UPDATE patients SET last_visit = '2026-02-01'")
time.sleep(0.05)
server.run_query("UPDATE patients SET last_visit = '2026-05-01'")
mistake = server.commit_statements("UPDATE patients SET last_visit = '2062-05-01'")
if IS_CONTROL:
    sync_nodes(server, laptop)
server.run_query(f"CALL mesh_revert('{mistake}')")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT last_visit FROM patients", [["2026-05-01"]])
