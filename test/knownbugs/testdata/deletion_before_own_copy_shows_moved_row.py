#!/usr/bin/env python3
"""A node deletes a row between its CREATE TABLE and its copy, and a stale node copies the row and then empties the old table.

The copy is shown, beside a schema conflict on the old table. With CASE_CONTROL=1, the deletion precedes the CREATE TABLE.
"""

import os

from harness import create_cluster, report_result, sync_nodes

CREATION, DELETION = "CREATE TABLE n LIKE t", "DELETE FROM t WHERE id = 1"

clinic, laptop = create_cluster(2, "CREATE TABLE t (id INT PRIMARY KEY, name TEXT)", "INSERT INTO t VALUES (1, 'ann'), (2, 'bob')")
clinic.commit_statements(*((DELETION, CREATION) if os.environ.get("CASE_CONTROL") else (CREATION, DELETION)))
laptop.run_query(CREATION)
for node in clinic, laptop:
    node.commit_statements("INSERT INTO n SELECT * FROM t", "DELETE FROM t", "DROP TABLE t")
sync_nodes(clinic, laptop)
rows = clinic.run_query("SELECT id FROM n")
report_result(rows == [["2"]], [["2"]], rows)
