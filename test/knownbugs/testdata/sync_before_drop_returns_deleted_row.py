#!/usr/bin/env python3
# Node a deletes row 2. Both nodes create n and copy t into it, sync, and then drop t. The deleted row is shown in n and no conflict lists it, although
# docs/schema-changes.md promises a schema conflict if the migration drops the old table. The control omits the sync before the drops.
import os

from harness import assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1,1),(2,2)")
a.run_query("DELETE FROM t WHERE id=2")
for node in a, b:
    node.commit_statements("CREATE TABLE n (id INT PRIMARY KEY, v INT)", "INSERT INTO n SELECT * FROM t")
if not os.environ.get("CASE_CONTROL"):
    sync_nodes(a, b)
for node in a, b:
    node.run_query("DROP TABLE t")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT * FROM n", [["1", "1"]])
