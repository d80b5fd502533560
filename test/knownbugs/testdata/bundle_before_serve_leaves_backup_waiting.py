#!/usr/bin/env python3
"""A restored backup that a bundle has caught up must answer SQL when it is served.

CASE_CONTROL=1 syncs over a link instead.
"""

import os
import subprocess

from harness import BINARY, create_cluster, find_free_port, report_result, sync_nodes

is_control = os.environ.get("CASE_CONTROL") == "1"
server, peer, laptop = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY)")
backup_directory = server.directory + "-backup"
server.run_command("backup", backup_directory).check_returncode()
server.run_query("INSERT INTO patients VALUES (1)")
sync_nodes(server, peer)
server.stop_process()
server.directory = backup_directory
if is_control:
    sync_nodes(server, peer)
else:
    for writer, reader in ((server, peer), (peer, server)):
        writer.run_command("bundle write", reader.name, backup_directory + ".bundle").check_returncode()
        reader.run_command("bundle apply", backup_directory + ".bundle").check_returncode()
is_listening = False
while not is_listening:
    addresses = {name: f"127.0.0.1:{find_free_port()}" for name in ("sql", "http", "sync")}
    flags = [f"--{name}-listen={address}" for name, address in addresses.items()]
    command_line = [BINARY, "serve", "--data", server.directory, "--exit-on-stdin-close", *flags]
    server.process = subprocess.Popen(command_line, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    is_listening = "already in use" not in next(line for line in server.process.stderr if addresses["sql"] in line or "already in use" in line)
result = server.run_command("sql", "SELECT id FROM patients", timeout=60)
if "lost commits" not in result.stderr:
    result.check_returncode()
report_result(result.returncode == 0, "rows", result.stdout + result.stderr)
