#!/usr/bin/env python3
"""A commit that exceeds the file size limit must not end `serve`.

CASE_CONTROL=1 sets no limit.
"""

import contextlib
import os
import resource
import subprocess

from harness import SqlError, create_cluster, report_result

is_control = os.environ.get("CASE_CONTROL") == "1"
(node,) = create_cluster(1, "CREATE TABLE scans (id INT PRIMARY KEY, content LONGTEXT)")
if not is_control:
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
with contextlib.suppress(SqlError, ConnectionError):
    node.run_query(f"INSERT INTO scans VALUES (1, '{os.urandom(900000).hex()}')")
with contextlib.suppress(subprocess.TimeoutExpired):
    node.process.wait(timeout=5)
panics = [line for line in node.read_log().splitlines() if line.startswith("panic:")]
report_result(not panics, "no panic", panics)
