#!/usr/bin/env python3
"""A server deletes a patient who is only pinned to a scope. After a sync, a laptop of that scope inserts the key again.
The deletion does not record the pin, so the laptop lacks the marker, which hides the insert in a `delete` conflict.

CASE_CONTROL=1 gives the patient the scope's clinic.
"""

import os
import shutil

from harness import Node, create_cluster, report_result, sync_nodes

(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(20))",
    f"INSERT INTO patients VALUES (7, {1 if os.environ.get('CASE_CONTROL') else 2}, 'Ann')",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
    "CALL mesh_pin_row('north', 'patients', 'id', '7')",
)
laptop = Node("laptop")
laptop.stop_process()
shutil.rmtree(laptop.directory)
invitation = server.run_command("invite", "--name", laptop.name, "--scope", "north").stdout.strip()
laptop.run_command("join", "--invite", invitation, "--peer", server.sync_address).check_returncode()
laptop.start_process()
sync_nodes(laptop, server)
assert laptop.run_query("SELECT name FROM patients") == [["Ann"]]
server.run_query("DELETE FROM patients WHERE id = 7")
sync_nodes(laptop, server)
laptop.run_query("INSERT INTO patients VALUES (7, 1, 'Bob')")
sync_nodes(laptop, server)
rows, conflicts = server.run_query("SELECT name FROM patients"), server.run_query("SELECT kind FROM mesh_conflicts")
report_result(rows == [["Bob"]] and not conflicts, "[['Bob']], conflicts=[]", f"{rows}, conflicts={conflicts}")
