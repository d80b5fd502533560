#!/usr/bin/env python3
"""`repair` without --peer commits again an edit that a peer has reverted but not confirmed. The copy outranks the revert.

With CASE_CONTROL=1, `repair` gets --peer.
"""

import glob
import os
import signal

from harness import ROOT_DIRECTORY, create_cluster, report_result

server, laptop = create_cluster(2, "CREATE TABLE doses (id INT PRIMARY KEY, dose TEXT)", "INSERT INTO doses VALUES (1, ''), (2, 'a')")
laptop.run_query("UPDATE doses SET dose = 'DAMAGED-RECORD' WHERE id = 1")
commit_id = laptop.commit_statements("UPDATE doses SET dose = 'mistake' WHERE id = 2")
bundle_path = os.path.join(ROOT_DIRECTORY, "laptop.bundle")
laptop.run_command("bundle write", server.name, bundle_path).check_returncode()
server.run_command("bundle apply", bundle_path).check_returncode()
server.run_command("revert", commit_id).check_returncode()
laptop.stop_process(signal.SIGKILL)
with open(max(glob.glob(laptop.directory + "/store/*.log")), "r+b") as log_file:
    log_file.seek(log_file.read().index(b"DAMAGED-RECORD"))
    log_file.write(bytes(8))
laptop.run_command("repair", *(["--peer", server.sync_address] if os.environ.get("CASE_CONTROL") else [])).check_returncode()
laptop.run_command("sync", "--peer", server.sync_address).check_returncode()
dose = server.get_value("SELECT dose FROM doses WHERE id = 2")
report_result(dose == "a", "a", f"{dose}, conflict_count={server.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
