#!/usr/bin/env python3
"""A site deletes a row and sends that commit by bundle. The server inserts a new row with the key. The site loses an earlier commit to damage, so `repair`
commits the deletion again under a new ID. That copy hides the new row on every node, in a `delete` conflict.

With CASE_OWN_INSERT=1, the site inserts the row, and repairs with --peer while the bundle is in transit. CASE_CONTROL=1 omits the damage.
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
is_own_insert, bundle_path = bool(os.environ.get("CASE_OWN_INSERT")), site.directory + ".bundle"
site.commit_statements("SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO notes VALUES (1)", "SET mesh_message = ''", "DELETE FROM beds")
site.run_command("bundle write", server.name, bundle_path).check_returncode()
if not is_own_insert:
    server.run_command("bundle apply", bundle_path).check_returncode()
(site if is_own_insert else server).run_query("INSERT INTO beds VALUES (1, 'Bob')")
site.stop_process(signal.SIGKILL)
if not os.environ.get("CASE_CONTROL"):
    with open(max(glob.glob(site.directory + "/store/*.log")), "r+b") as log_file:
        log_file.seek(log_file.read().index(b"DAMAGED-RECORD"))
        log_file.write(bytes(8))
site.run_command("repair", *["--peer", server.sync_address] * is_own_insert).check_returncode()
server.run_command("bundle apply", bundle_path).check_returncode()
site.start_process()
sync_nodes(site, server)
rows = server.run_query("SELECT * FROM beds")
report_result(rows == [["1", "Bob"]], [["1", "Bob"]], f"{rows}, conflict_count={server.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
