#!/usr/bin/env python3
"""A node whose disk is rolled back generates an INT key again. In a table with only key columns, the two inserts are one row, without a conflict.

The store is rolled back under an unchanged instance file, as in a disk image. With CASE_CONTROL=1, the table has a second column.
"""

import os
import shutil

from harness import create_cluster, report_result, sync_nodes

second_column = ", n INT" if os.environ.get("CASE_CONTROL") else ""
node, peer = create_cluster(2, f"CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY{second_column})")
store, image = f"{node.directory}/store", f"{node.directory}-image"
shutil.copytree(store, image)
node.commit_statements("INSERT INTO tickets VALUES ()")
sync_nodes(node, peer)
node.stop_process()
shutil.rmtree(store)
shutil.move(image, store)
node.start_process()
node.commit_statements("INSERT INTO tickets VALUES ()")
sync_nodes(node, peer)
counts = peer.run_query("SELECT COUNT(*), (SELECT COUNT(*) FROM mesh_conflicts) FROM tickets")[0]
report_result(counts != ["1", "0"], "two rows, or a conflict", f"row and conflict counts {counts}")
