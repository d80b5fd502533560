#!/usr/bin/env python3
"""`repair` must replace a store that has lost its tables, log files and format marker, but not its manifest.

CASE_CONTROL=1 keeps the format marker.
"""

import os
import pathlib

from harness import create_cluster, report_result

is_control = os.environ.get("CASE_CONTROL") == "1"
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.stop_process()
for pattern in ["*.sst", "*.log"] + ([] if is_control else ["marker.format-version.*"]):
    for path in pathlib.Path(laptop.directory, "store").glob(pattern):
        path.unlink()
result = laptop.run_command("repair", "--peer", server.sync_address)
report_result(result.returncode == 0, "a repaired node", result.stdout + result.stderr)
