#!/usr/bin/env python3
"""A stale node that copies a table and drops the original shows a row that another node deleted. CASE_CONTROL=1 migrates on both nodes."""

import os

from harness import create_cluster, report_result, sync_nodes

DEFINITION = "(id INT PRIMARY KEY, body TEXT)"

clinic, laptop = create_cluster(2, f"CREATE TABLE notes {DEFINITION}", "INSERT INTO notes VALUES (1, 'kept'), (2, 'deleted')")
clinic.run_query("DELETE FROM notes WHERE id = 2")
for node in [clinic, laptop] if os.environ.get("CASE_CONTROL") else [laptop]:
    node.commit_statements(f"CREATE TABLE notes_v2 {DEFINITION}", "INSERT INTO notes_v2 SELECT * FROM notes", "DROP TABLE notes")
sync_nodes(clinic, laptop)
rows = clinic.run_query("SELECT id FROM notes_v2 ORDER BY id")
report_result(rows == [["1"]], [["1"]], rows)
