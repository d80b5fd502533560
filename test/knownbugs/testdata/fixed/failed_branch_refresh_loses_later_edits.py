"""An acknowledged edit of a branch must survive a restart, also after a refresh that failed on a full disk. Needs root and strace.

Another program fills the disk during a refresh, just after the rename of the branch's manifest; strace only delays the return of that rename. The
refresh fails. The program's file is removed, a row is inserted on the branch, and the node is stopped with SIGTERM and started. CASE_CONTROL=1 does not fill the disk.
"""

import os
import threading
import time

from disk_faults import fill_disk, inject_fault, mount_small_disk
from harness import IS_CONTROL, Node, ROOT_DIRECTORY, SqlError, print_line, report_result

filler_path = mount_small_disk(ROOT_DIRECTORY + "/a", 128)
node = Node("a")
node.commit_statements("CREATE TABLE results (id INT PRIMARY KEY)", "CALL mesh_branch('study')", "INSERT INTO `main@study`.results VALUES (1)")
manifest_path = node.directory + "/branches/branch-study.json"
manifest_inode = os.stat(manifest_path).st_ino
with inject_fault(node, "rename,renameat,renameat2", "delay_exit=2s", manifest_path, os.path.realpath(manifest_path)):
    refresh = threading.Thread(target=lambda: print_line("refresh:", node.run_command("branch refresh", "study").stderr.strip() or "succeeded"))
    refresh.start()
    while refresh.is_alive() and os.stat(manifest_path).st_ino == manifest_inode:
        time.sleep(0.01)
    if not IS_CONTROL:
        fill_disk(filler_path)
    refresh.join(10)
if os.path.exists(filler_path):
    os.remove(filler_path)
refresh.join()
expected_rows = [["1"]]
try:
    node.run_query("INSERT INTO `main@study`.results VALUES (2)")
    expected_rows.append(["2"])
except (SqlError, OSError) as error:
    print_line("the insert was refused:", error)
node.stop_process()
node.start_process()
rows = node.run_query("SELECT id FROM `main@study`.results ORDER BY id")
report_result(rows == expected_rows, f"rows={expected_rows}", f"rows={rows}, damage={node.get_json('status')['damage']}")
