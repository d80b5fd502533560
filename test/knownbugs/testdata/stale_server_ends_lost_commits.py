#!/usr/bin/env python3
"""A restored server must not answer SQL without the commits that it lost.

CASE_CONTROL=1 syncs it with the laptop that holds them too, and not only with a server that lacks them.
"""

import os
import socket

from harness import create_cluster, find_free_port, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"
server, district, laptop = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY)")
district.stop_process()
unreachable_socket = socket.socket()  # bound and not listening, so it refuses the laptop's connections
unreachable_socket.bind(("127.0.0.1", find_free_port()))
district.start_process("--advertise", f"127.0.0.1:{unreachable_socket.getsockname()[1]}")
sync_nodes(server, district)
backup_directory = server.directory + "-backup"
server.run_command("backup", backup_directory).check_returncode()
server.run_query("INSERT INTO patients VALUES (1)")
sync_nodes(server, laptop)
server.stop_process()
server.directory = backup_directory
server.start_process("--peer", district.sync_address, *["--peer", laptop.sync_address] * is_control)
rows = server.run_query("SELECT id FROM patients")
report_result(rows == [["1"]], [["1"]], rows)
