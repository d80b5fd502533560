#!/usr/bin/env python3
"""A site deletes a row, writes that commit to a bundle, and inserts a new row with the key. It loses an earlier commit to damage, and repairs while the
bundle is in transit. The original deletion then arrives, and hides the salvaged row on every node, in a `delete` conflict.

CASE_CONTROL=1 omits the damage.
"""

import glob
import os
import signal

from harness import create_cluster, report_result, sync_nodes

server, site = create_cluster(
    2,
    "CREATE TABLE beds (id INT PRIMARY KEY, patient VARCHAR(20))",
    "CREATE TABLE notes (id INT PRIMARY KEY)",
    "INSERT INTO beds VALUES (1, 'Ann')",
)
bundle_path = site.directory + ".bundle"
site.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO notes VALUES (1)", "SET mesh_message = ''", "DELETE FROM beds")
site.run_command("bundle write", server.name, bundle_path).check_returncode()
site.run_query("INSERT INTO beds VALUES (1, 'Bob')")
site.stop_process(signal.SIGKILL)
if not os.environ.get("CASE_CONTROL"):
    with open(max(glob.glob(site.directory + "/store/*.log")), "r+b") as log_file:
        log_file.seek(log_file.read().index(b"DAMAGED-RECORD"))
        log_file.write(bytes(8))
site.run_command("repair", "--peer", server.sync_address).check_returncode()
server.run_command("bundle apply", bundle_path).check_returncode()
site.start_process()
sync_nodes(site, server)
rows = server.run_query("SELECT * FROM beds")
report_result(rows == [["1", "Bob"]], [["1", "Bob"]], f"{rows}, conflict_count={server.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
