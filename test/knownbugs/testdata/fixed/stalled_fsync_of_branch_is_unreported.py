"""An fsync that takes over 5 s must be reported as a stall, also one of a branch (repair.md). Needs root and strace.

The fsyncs of a branch's write-ahead log take 9 s while a client writes to it. `status` must have disk_stalled=true. CASE_CONTROL=1 does the same to the node's log.
"""

import glob
import threading
import time

from disk_faults import inject_fault
from harness import IS_CONTROL, Node, report_result

node = Node("a")
node.commit_statements("CREATE TABLE results (id INT PRIMARY KEY)", "CALL mesh_branch('study')", "INSERT INTO `main@study`.results VALUES (1)")
database, log_pattern = ("main", "store/*.log") if IS_CONTROL else ("`main@study`", "branches/*/*.log")
writer, is_reported = threading.Thread(target=node.run_query, args=(f"INSERT INTO {database}.results VALUES (2)",)), False
with inject_fault(node, "fsync,fdatasync", "delay_enter=9s", *glob.glob(f"{node.directory}/{log_pattern}")):
    writer.start()
    deadline = time.monotonic() + 8.7
    while time.monotonic() < deadline and not is_reported:
        time.sleep(0.3)
        is_reported = node.get_json("status")["disk_stalled"]
    if not is_reported and not writer.is_alive() and time.monotonic() < deadline + 0.2:
        raise RuntimeError("the insert did not wait for the delayed fsync")
writer.join()
report_result(is_reported, "disk_stalled=True", f"disk_stalled={is_reported}")
