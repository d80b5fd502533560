#!/usr/bin/env python3
"""On a connection with a binary collation, a derived table's digest before IN ignores the collation of a column in the list.

CASE_CONTROL=1 uses = instead.
"""

import os

from harness import Node, report_result

node = Node("a")
node.commit_statements(
    "SET NAMES utf8mb4 COLLATE utf8mb4_bin",
    "CREATE TABLE files (id INT PRIMARY KEY, body TEXT, digest TEXT COLLATE utf8mb4_unicode_ci)",
    "INSERT INTO files VALUES (1, 'a', UPPER(MD5('a')))",
)
condition = "hashed = digest" if os.environ.get("CASE_CONTROL") else "hashed IN (digest, 'x')"
rows = node.run_query(f"SELECT id FROM (SELECT MD5(body) AS hashed FROM files) AS computed JOIN files ON {condition}")
report_result(rows == [["1"]], [["1"]], rows)
