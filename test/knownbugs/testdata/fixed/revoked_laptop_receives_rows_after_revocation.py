"""A server that was cut off receives a laptop's revocation and later rows in one sync. It sends those rows to the revoked laptop before it closes the link.

With 3,000 rows that happens at the first attempt. With ROW_COUNT=20 it is a race after the merge, so the case makes up to 12 attempts.
The control delivers the revocation in an earlier sync."""

import os
import time

from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes

administrator, server = create_cluster(2, "CREATE TABLE notes (id INT PRIMARY KEY, attempt INT, body TEXT)")
row_count, leaked_count = int(os.environ.get("ROW_COUNT", 3000)), 0
for attempt in range(12):
    laptop = Node(f"laptop{attempt}", administrator, flags=["--peer", server.sync_address])
    sync_nodes(administrator, server)
    time.sleep(0.5)
    administrator.run_command("members revoke", laptop.name).check_returncode()
    if IS_CONTROL:
        sync_nodes(administrator, server)
        time.sleep(0.2)
    administrator.run_query("INSERT INTO notes VALUES " + ",".join(f"({attempt * row_count + index}, {attempt}, '{os.urandom(50).hex()}')" for index in range(row_count)))
    sync_nodes(administrator, server)
    time.sleep(0.5)
    if leaked_count := int(laptop.get_value(f"SELECT COUNT(*) FROM notes WHERE attempt = {attempt}")):
        break
    laptop.stop_process()
report_result(leaked_count == 0, "no row on the laptop that was written after its revocation", f"{leaked_count} rows in attempt {attempt + 1}")
