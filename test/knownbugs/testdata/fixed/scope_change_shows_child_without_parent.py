"""After a change of scope, a laptop shows a visit of its former scope without the patient and without a conflict. A cleanup of orphans then deletes it everywhere.

The visit is inserted while the server's bundle is in transit. CASE_CONTROL=1 inserts it before the laptop's bundle.
"""

import os

from clinics import create_clinic_server
from harness import IS_CONTROL, ROOT_DIRECTORY, report_result
from nodes import join_scoped_node, run_checked, run_logged, send_bundle, sync_checked

server = create_clinic_server()
laptop = join_scoped_node("laptop", server, "south")
server.run_query("CALL mesh_assign_scope('laptop', 'north')")
insert_statement, bundle_path = "INSERT INTO visits VALUES (21, 2, 'SOUTH visit', 1)", os.path.join(ROOT_DIRECTORY, "download.bundle")
if IS_CONTROL:
    laptop.run_query(insert_statement)
send_bundle(laptop, server).check_returncode()
run_checked(server, "bundle write", "laptop", bundle_path)
if not IS_CONTROL:
    laptop.run_query(insert_statement)
run_logged(laptop, "bundle apply", bundle_path)  # a refusal is correct
deleted_count = laptop.run_query("DELETE FROM visits WHERE patient_id NOT IN (SELECT id FROM patients)")
sync_checked(laptop, server)
visit_ids = server.run_query("SELECT id FROM visits WHERE patient_id = 2 ORDER BY id")
report_result(visit_ids == [["20"], ["21"]], "deleted_count=0, visit_ids=[['20'], ['21']] on the server", f"{deleted_count=}, {visit_ids=}")
