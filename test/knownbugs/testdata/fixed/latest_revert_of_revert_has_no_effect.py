"""Reverting a revert returns the reverted value if nothing has changed since.

Two nodes write a `latest` column and sync, so the later write is shown. Its revert shows the earlier one. The revert of that revert succeeds, but the
column keeps the earlier value, and no conflict is open. The control uses the policy `max`.
"""

import time

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

policy = "max" if IS_CONTROL else "latest"
a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, weight INT)", f"CALL mesh_set_policy('patients', 'weight', '{policy}')", "INSERT INTO patients VALUES (1, 60)")
b.run_query("UPDATE patients SET weight = 61")
time.sleep(0.05)
later_write = a.commit_statements("UPDATE patients SET weight = 65")
sync_nodes(a, b)
revert = a.commit_statements(f"CALL mesh_revert('{later_write}')")
a.run_query(f"CALL mesh_revert('{revert}')")
assert_rows_or_conflict(a, "SELECT weight FROM patients", [["65"]])
