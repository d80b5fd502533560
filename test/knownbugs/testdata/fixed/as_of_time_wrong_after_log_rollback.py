"""AS OF a time must return what the node showed then, or fail (past-and-changes.md).

A server inserts four rows, which a peer receives, and a client notes the time. The server is killed, and its write-ahead log is damaged at the second row.
It starts, gets its commits back from the peer, and answers SQL again. AS OF that time must have four rows, or be an error as for a copied directory.
CASE_CONTROL=1 does not damage the log.
"""

import glob
import signal
import time

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

server, peer = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY, note TEXT)")
server.commit_statements(*(f"INSERT INTO visits VALUES ({row_id}, 'note of visit {row_id}')" for row_id in range(1, 5)))
sync_nodes(server, peer)
time.sleep(0.05)
noted_time, expected_rows = server.get_value("SELECT UTC_TIMESTAMP(6)"), server.run_query("SELECT id FROM visits ORDER BY id")
server.stop_process(signal.SIGKILL)
if not IS_CONTROL:
    with open(max(glob.glob(server.directory + "/store/*.log")), "r+b") as log:
        log.seek(log.read().index(b"note of visit 2")), log.write(bytes(12))
server.start_process("--peer", peer.sync_address)
if server.run_query("SELECT id FROM visits ORDER BY id") != expected_rows:
    raise RuntimeError("the peer has not returned the commits")
try:
    rows = server.run_query(f"SELECT id FROM visits AS OF '{noted_time}' ORDER BY id")
except SqlError as error:
    report_result(True, f"rows={expected_rows} or an error", error)
report_result(rows == expected_rows, f"rows={expected_rows} or an error", f"rows={rows}")
