#!/usr/bin/env python3
"""After a REPLACE and its revert, an offline edit of the row is only in a conflict, as if it were of another row.

CASE_CONTROL=1 reverts a DELETE instead.
"""

import os

from harness import create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, phone TEXT)", "INSERT INTO patients VALUES (1, 'old')")
mistake_id = server.commit_statements("DELETE FROM patients" if os.environ.get("CASE_CONTROL") else "REPLACE INTO patients VALUES (1, 'x')")
server.run_query(f"CALL mesh_revert('{mistake_id}')")
laptop.run_query("UPDATE patients SET phone = 'new'")
sync_nodes(server, laptop)
phone = server.get_value("SELECT phone FROM patients")
report_result(phone == "new", "new", phone)
