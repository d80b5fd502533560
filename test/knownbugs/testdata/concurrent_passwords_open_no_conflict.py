#!/usr/bin/env python3
"""Two administrators give one account different passwords while apart. The later stands, and no conflict shows the overlap.

CASE_CONTROL=1 makes the same two edits in a table.
"""

import os

from harness import Node, create_cluster, report_result, sync_nodes

(founder,) = create_cluster(
    1, "CREATE USER nurse", "CREATE TABLE codes (id INT PRIMARY KEY, code TEXT)", "INSERT INTO codes VALUES (1, '')"
)
administrator = Node("admin", founder)
administrator.stop_process()
invitation = founder.run_command("invite", "--name", "admin", "--admin").stdout.strip()
administrator.run_command("join", "--invite", invitation, "--peer", founder.sync_address).check_returncode()
administrator.start_process()
prefix = "UPDATE codes SET code =" if os.environ.get("CASE_CONTROL") == "1" else "ALTER USER nurse IDENTIFIED BY"
founder.run_query(f"{prefix} 'first'")
administrator.run_query(f"{prefix} 'second'")
sync_nodes(administrator, founder)
conflict_count = founder.get_value("SELECT COUNT(*) FROM mesh_conflicts")
report_result(conflict_count == "1", "1 conflict", conflict_count)
