"""A server whose disk is below the reserve must still send, also to a scoped laptop. Needs root.

The server inserts a row of the laptop's scope, and its free space falls below the reserve. The laptop, which has nothing to upload, syncs.
It must show the row. CASE_CONTROL=1 makes it a full laptop.
"""

from typing import Any

from disk_faults import fill_disk, mount_small_disk
from harness import IS_CONTROL, Node, ROOT_DIRECTORY, find_free_port, report_result

filler_path = mount_small_disk(ROOT_DIRECTORY + "/server", 256)
server = Node("server", flags=["--advertise", f"127.0.0.1:{find_free_port()}"])
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT)", "CALL mesh_set_scope_root('patients', 'clinic_id')", "CALL mesh_set_scope('north', '[1]')")


class ScopedInviter:
    sync_address = server.sync_address

    def run_command(self, *arguments: str) -> Any:
        return server.run_command(*arguments, "--scope", "north")


laptop = Node("laptop", server if IS_CONTROL else ScopedInviter())
server.run_query("INSERT INTO patients VALUES (1, 1)")
fill_disk(filler_path, free_mib=24)
exit_status, output = laptop.sync_with(server, timeout=20)
rows = laptop.run_query("SELECT id FROM patients")
report_result(rows == [["1"]], "rows=[['1']]", f"rows={rows}, exit_status={exit_status}: {output[:170]}")
