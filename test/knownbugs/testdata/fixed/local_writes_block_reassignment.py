"""`mesh_assign_scope` "takes effect at the next sync" (docs/concepts/scoped-sync.md).

A connected laptop is reassigned to a scope of 100,000 rows while an application writes a node-local session table 20 times a second. Every download is
discarded, so the laptop keeps the old scope and gets no change, while its status says "complete". The control has no writes.
"""

import os
import re
import time

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, run_checked
from queries import try_statement

server = create_clinic_server("CREATE TABLE sessions (id INT AUTO_INCREMENT PRIMARY KEY, token TEXT) COMMENT 'mesh:local'")
server.insert_rows("visits:id,patient_id,note", 100000, lambda key: f"{key},2,{os.urandom(16).hex()}", first_id=1000)
laptop = join_scoped_node("laptop", server, "north")
laptop.stop_process()
laptop.start_process("--peer", server.sync_address)
server.run_query("CALL mesh_assign_scope('laptop', 'south')")
deadline = time.monotonic() + 30
while (clinics := laptop.run_query("SELECT clinic FROM patients")) != [["2"]] and time.monotonic() < deadline:
    if not IS_CONTROL:
        try_statement(laptop, "INSERT INTO sessions (token) VALUES ('token')")
    time.sleep(0.05)
status = re.search(r"Sync +(.*)", run_checked(laptop, "status"))[1]
report_result(clinics == [["2"]], "clinics=[['2']] within 30 s", f"clinics={clinics}, sync status {status!r}")
