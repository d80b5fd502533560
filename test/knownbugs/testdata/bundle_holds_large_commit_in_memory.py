#!/usr/bin/env python3
"""`bundle write` holds several copies of a commit of 300 MB in memory. A state sync reads the log in the same way.

With CASE_CONTROL=1, the same rows are 100 commits.
"""

import base64
import os
import random

from harness import ROOT_DIRECTORY, create_cluster, report_result

ROW_COUNT, RSS_LIMIT_MB = 150_000, 512

server, laptop = create_cluster(2, "CREATE TABLE scans (id INT PRIMARY KEY, content TEXT)")
batch_size = ROW_COUNT // 100 if os.environ.get("CASE_CONTROL") else ROW_COUNT
server.insert_rows(
    "scans:id,content", ROW_COUNT, lambda row_id: f"{row_id},a{base64.b64encode(random.randbytes(2000)).decode()}", 0, batch_size
)
server.stop_process()
server.start_process()
server.peak_rss_mb = 0
server.run_command("bundle write", laptop.name, os.path.join(ROOT_DIRECTORY, "server.bundle")).check_returncode()
report_result(server.peak_rss_mb <= RSS_LIMIT_MB, f"peak_rss_mb<={RSS_LIMIT_MB}", f"peak_rss_mb={server.peak_rss_mb}")
