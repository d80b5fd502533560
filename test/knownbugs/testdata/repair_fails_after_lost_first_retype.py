#!/usr/bin/env python3
"""A laptop retypes a column, writes a value, and widens the column again. If the first `ALTER` is unreadable, `repair` fails with or without a peer,
because its own result does not verify, and the readable commits stay unusable. CASE_CONTROL=1 damages an unrelated commit instead."""

import glob
import os
import signal

from harness import create_cluster, print_line, report_result, sync_nodes

laptop, server = create_cluster(2, "CREATE TABLE patient (id INT PRIMARY KEY, dose INT)", "INSERT INTO patient VALUES (1, 10), (2, 10)")
sync_nodes(laptop, server)
laptop.stop_process()
laptop.start_process()
first, *later = ["INSERT INTO patient VALUES (3, 10)"] * bool(os.environ.get("CASE_CONTROL")) + [
    "ALTER TABLE patient MODIFY dose VARCHAR(9)",
    "UPDATE patient SET dose = '5 mg'",
    "ALTER TABLE patient MODIFY dose VARCHAR(20)",
]
laptop.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", first, "SET mesh_message = ''", *later)
laptop.stop_process(signal.SIGKILL)
for path in glob.glob(laptop.directory + "/store/*.log"):
    with open(path, "r+b") as file:
        if (offset := file.read().find(b"DAMAGED-RECORD")) >= 0:
            file.seek(offset)
            file.write(bytes(8))
for flags in (["--peer", server.sync_address], [], ["--offline"]):
    result = laptop.run_command("repair", *flags)
    print_line(flags, result.stdout, result.stderr)
    if result.returncode == 0:
        break
report_result(result.returncode == 0, "`repair` to succeed", f"exit_status={result.returncode}, stderr={result.stderr.strip()!r}")
