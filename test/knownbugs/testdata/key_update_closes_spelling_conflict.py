#!/usr/bin/env python3
"""An update of one key column closes the conflict between two spellings of another. CASE_CONTROL=1 updates a column outside the key."""

import os

from harness import create_cluster, report_result, sync_nodes

first, second = create_cluster(2, "CREATE TABLE tags (id INT, name VARCHAR(9) COLLATE utf8mb4_general_ci, n INT, PRIMARY KEY (id, name))")
first.run_query("INSERT INTO tags VALUES (1, 'hiv', 0)")
second.run_query("INSERT INTO tags VALUES (1, 'HIV', 0)")
sync_nodes(first, second)
first.run_query(f"UPDATE tags SET {'n' if os.environ.get('CASE_CONTROL') else 'id'} = 2")
conflict_count = int(first.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(conflict_count == 1, "conflict_count=1", f"conflict_count={conflict_count}")
