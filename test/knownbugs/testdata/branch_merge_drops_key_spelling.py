#!/usr/bin/env python3
"""If a branch and its node insert one key in two spellings, the merge drops the branch's spelling without a conflict.

CASE_CONTROL=1 inserts the second spelling on another node.
"""

import os

from harness import create_cluster, report_result, sync_nodes

node, peer = create_cluster(2, "CREATE TABLE tags (name VARCHAR(20) COLLATE utf8mb4_general_ci PRIMARY KEY)")
node.commit_statements("CALL mesh_branch('trial')", "INSERT INTO tags VALUES ('hiv')")
if os.environ.get("CASE_CONTROL"):
    peer.run_query("INSERT INTO tags VALUES ('HIV')")
    sync_nodes(node, peer)
else:
    node.commit_statements("INSERT INTO `main@trial`.tags VALUES ('HIV')", "CALL mesh_merge('trial')")
conflict_count = int(node.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(conflict_count == 1, "conflict_count=1", f"conflict_count={conflict_count}")
