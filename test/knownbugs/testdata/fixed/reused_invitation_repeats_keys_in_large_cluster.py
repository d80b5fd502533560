"""A laptop joins through one server, inserts 8,192 patients, syncs and loses its disk. It does the same with the same invitation through a second server, which
has not received the first enrolment. Neither made the invitation.
The inviter has issued 256 others. No two patients may share a key.

CASE_CONTROL=1 uses a new invitation.
"""

import os
import shutil

from harness import Node, create_cluster, report_result, sync_nodes

ROW_COUNT = 8192
inviter, north, south = create_cluster(3, "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20))")
for index in range(256):
    inviter.run_command("invite", "--name", f"spare{index}").check_returncode()
laptop, invitation = Node("laptop"), ""
for server, patient in ((north, "Ann"), (south, "Bob")):
    laptop.stop_process()
    shutil.rmtree(laptop.directory)
    if not invitation or os.environ.get("CASE_CONTROL"):
        invitation = inviter.run_command("invite", "--name", laptop.name).stdout.strip()
    laptop.run_command("join", "--invite", invitation, "--peer", server.sync_address).check_returncode()
    laptop.start_process()
    laptop.run_query("INSERT INTO patients (name) VALUES " + ",".join([f"('{patient}')"] * ROW_COUNT))
    sync_nodes(laptop, server)
sync_nodes(north, south)
row_count = int(north.get_value("SELECT COUNT(*) FROM patients"))
report_result(row_count == 2 * ROW_COUNT, 2 * ROW_COUNT, f"{row_count}, conflict_count={north.get_value('SELECT COUNT(*) FROM mesh_conflicts')}")
