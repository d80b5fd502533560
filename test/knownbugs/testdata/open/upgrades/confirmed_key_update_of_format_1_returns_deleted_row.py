"""Under format 1, a laptop changes a patient's key and syncs with the server, while a tablet deletes the patient. After the upgrade the row must be gone, or in a conflict.

CASE_CONTROL=1 omits that sync. MESHDB_FORMAT_1 is a binary of b727b5d.
"""

import os

import harness
from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

tested_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_1"]
server, laptop, tablet = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
laptop.run_query("UPDATE patients SET id = 5")
if not IS_CONTROL:
    sync_nodes(laptop, server)
tablet.run_query("DELETE FROM patients")
harness.BINARY = tested_binary
for node in harness.NODES:
    node.stop_process()
    node.start_process()
sync_nodes(laptop, server, tablet)
assert_rows_or_conflict(server, "SELECT id FROM patients", [])
