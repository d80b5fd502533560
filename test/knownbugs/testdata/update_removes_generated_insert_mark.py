#!/usr/bin/env python3
"""Two clones of a disk image each insert an order, get the same INT key, and update its status. The update supersedes the mark of the generated insert,
which is on the first column alone, so the two acknowledged inserts become one row without a conflict. docs/sql.md promises a conflict.

A hard link to the file `instance` gives the clone the inode and birth time of an image. CASE_KEY_ONLY=1 uses a table without other columns, and
no update. CASE_CONTROL=1 omits the updates.
"""

import copy
import os
import shutil

from harness import NODES, assert_rows_or_conflict, create_cluster, sync_nodes

is_key_only = bool(os.environ.get("CASE_KEY_ONLY"))
columns = "" if is_key_only else ", status VARCHAR(9) DEFAULT 'new', quantity INT DEFAULT 1"
server, laptop = create_cluster(2, f"CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY{columns})")
laptop.stop_process()
clone = copy.copy(laptop)
clone.directory += "-clone"
NODES.append(clone)
shutil.copytree(laptop.directory, clone.directory, ignore=shutil.ignore_patterns("instance"))
if os.path.exists(laptop.directory + "/instance"):
    os.link(laptop.directory + "/instance", clone.directory + "/instance")
for node in (clone, laptop):
    node.start_process()
    node.run_query("INSERT INTO orders VALUES ()")
    if not is_key_only and not os.environ.get("CASE_CONTROL"):
        node.run_query("UPDATE orders SET status = 'sent'")
sync_nodes(laptop, server, clone)
assert_rows_or_conflict(server, "SELECT COUNT(*) FROM orders", [["2"]])
