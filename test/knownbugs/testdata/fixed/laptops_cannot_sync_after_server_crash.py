#!/usr/bin/env python3
"""Two laptops of one scope can sync if their last downloads came from the same server (docs/concepts/scoped-sync.md).

One downloads, the server is killed and restarts, and the other downloads. They then refuse each other until both have reached a server again.
CASE_CONTROL=1 stops the server with SIGTERM.
"""

import signal

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_checked

server = create_clinic_server()
laptop, colleague = join_scoped_node("laptop", server, "north"), join_scoped_node("colleague", server, "north")
sync_checked(laptop, server)
server.run_query("UPDATE patients SET name = 'SOUTH edit' WHERE id = 2")
sync_checked(laptop, server)
server.stop_process(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
server.start_process()
server.run_query("UPDATE patients SET name = 'north edit' WHERE id = 1")
sync_checked(colleague, server)
laptop.run_query("INSERT INTO visits VALUES (11, 1, 'new visit', 5)")
exit_status, output = laptop.sync_with(colleague)
report_result(exit_status == 0, "exit_status=0", f"{exit_status=}, {output=}")
