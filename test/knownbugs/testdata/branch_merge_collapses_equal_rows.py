#!/usr/bin/env python3
"""A branch and its node give one key to two rows with equal values. The merge leaves one row, without a conflict.

CASE_CONTROL=1 makes the branch's update on another node.
"""

import os

from harness import create_cluster, report_result, sync_nodes

node, peer = create_cluster(2, "CREATE TABLE doses (id INT PRIMARY KEY, amount INT)", "INSERT INTO doses VALUES (1, 5), (2, 5)")
node.commit_statements("CALL mesh_branch('trial')", "UPDATE doses SET id = 9 WHERE id = 1")
if os.environ.get("CASE_CONTROL"):
    peer.run_query("UPDATE doses SET id = 9 WHERE id = 2")
    sync_nodes(node, peer)
else:
    node.commit_statements("UPDATE `main@trial`.doses SET id = 9 WHERE id = 2", "CALL mesh_merge('trial')")
conflict_count = int(node.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(conflict_count > 0, "conflict_count>0", f"conflict_count={conflict_count}")
