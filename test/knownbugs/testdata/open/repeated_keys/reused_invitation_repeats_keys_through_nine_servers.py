"""A laptop joins through each of nine disconnected servers with one invitation, inserts 8,192 patients, syncs and loses its disk. None of them made the invitation.
It proposes eight slots, so two servers assign the same one, and some patients share a key, in an `update` conflict.

CASE_CONTROL=1 uses a new invitation each time.
"""

import shutil

from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes

ROW_COUNT = 8192
inviter, *servers = create_cluster(10, "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20))")
laptop, invitation = Node("laptop"), ""
for server in servers:
    laptop.stop_process()
    shutil.rmtree(laptop.directory)
    if not invitation or IS_CONTROL:
        laptop.name = f"laptop-{server.name}"
        invitation = inviter.run_command("invite", "--name", laptop.name).stdout.strip()
    laptop.run_command("join", "--invite", invitation, "--peer", server.sync_address).check_returncode()
    laptop.start_process()
    laptop.run_query("INSERT INTO patients (name) VALUES " + ",".join([f"('{server.name}')"] * ROW_COUNT))
    sync_nodes(laptop, server)
sync_nodes(*servers)
expected_count, row_count = len(servers) * ROW_COUNT, int(servers[0].get_value("SELECT COUNT(*) FROM patients"))
report_result(row_count == expected_count, expected_count, row_count)
