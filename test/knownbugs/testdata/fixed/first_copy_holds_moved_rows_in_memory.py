"""The memory of a state sync does not grow with the number of rows or with their history (docs/concepts/retention.md).

1. The server renames the paths of its documents, which are the primary key, in small transactions.
2. A new laptop joins.

The join keeps the claim and the forwarding of every row that has ever changed its key in memory, also after the history is collected. So no
laptop below that size can join, or return by state sync. CASE_CONTROL=1 updates another column instead of the key.
"""

import os
import subprocess

from harness import BINARY, IS_CONTROL, Node, ROOT_DIRECTORY, report_result

BATCH_COUNT, BATCH_ROW_COUNT, RSS_LIMIT_MB = 5, 25000, 600

server = Node("server")
server.commit_statements("CREATE TABLE documents (path VARCHAR(600) COLLATE utf8mb4_0900_bin PRIMARY KEY, version INT)", "CREATE TABLE numbers (n INT PRIMARY KEY)")
server.insert_rows("numbers:n", BATCH_ROW_COUNT, str)
assignment = "version = 2" if IS_CONTROL else "path = CONCAT('archive', path)"
for batch in range(10, 10 + BATCH_COUNT):
    server.commit_statements(
        f"INSERT INTO documents SELECT CONCAT('inbox/{batch}/', n, REPEAT('/subfolder', 45)), 1 FROM numbers",
        f"UPDATE documents SET {assignment} WHERE path >= 'inbox/{batch}/' AND path < 'inbox/{batch + 1}/'",
    )
invitation = server.run_command("invite", "--name", "laptop").stdout.strip()
join = subprocess.Popen(
    [BINARY, "join", "--data", os.path.join(ROOT_DIRECTORY, "laptop"), "--invite", invitation, "--peer", server.sync_address, "--rows-only"],
    stdout=subprocess.DEVNULL,
    env={**os.environ, "GOMAXPROCS": "2"},
)
_, wait_status, usage = os.wait4(join.pid, 0)
peak_rss_mb = usage.ru_maxrss // 1024
report_result(
    wait_status == 0 and peak_rss_mb <= RSS_LIMIT_MB,
    f"a first copy of {BATCH_COUNT * BATCH_ROW_COUNT} rows with peak_rss_mb<={RSS_LIMIT_MB}",
    f"wait_status={wait_status} with peak_rss_mb={peak_rss_mb}",
)
