#!/usr/bin/env python3
"""A restored server must not answer SQL without the commits that it lost.

CASE_CONTROL=1 syncs it with the peer that holds them, instead of the stale laptop.
"""

import os

from harness import create_cluster, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"
server, peer, laptop = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY)")
backup_directory = server.directory + "-backup"
server.run_command("backup", backup_directory).check_returncode()
server.run_query("INSERT INTO patients VALUES (1)")
sync_nodes(server, peer)
server.stop_process()
server.directory = backup_directory
server.start_process("--peer", (peer if is_control else laptop).sync_address)
rows = server.run_query("SELECT id FROM patients")
report_result(rows == [["1"]], [["1"]], rows)
