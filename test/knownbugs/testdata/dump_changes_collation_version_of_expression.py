#!/usr/bin/env python3
"""COLLATE in a generated column of format 3 names version 1 of its collation. SHOW CREATE TABLE omits that, so the column has another value after a dump and a load.

MESHDB_FORMAT_3 is the path of the format 3 binary. CASE_CONTROL=1 creates the table with the tested binary.
"""

import os

import harness
from harness import create_cluster, report_result

tested_binary = harness.BINARY
if not os.environ.get("CASE_CONTROL"):
    harness.BINARY = os.environ["MESHDB_FORMAT_3"]
INSERT = "INSERT INTO t (id, name) VALUES (1, 'Straße')"
(node,) = create_cluster(
    1, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), is_street INT AS (name COLLATE utf8mb4_0900_ai_ci = 'strasse') STORED)", INSERT
)
harness.BINARY = tested_binary
node.stop_process()
node.start_process()
expected, definition = node.get_value("SELECT is_street FROM t"), node.run_query("SHOW CREATE TABLE t")[0][1]
node.commit_statements("CREATE DATABASE loaded", "USE loaded", definition, INSERT)
actual = node.get_value("SELECT is_street FROM t")
report_result(actual == expected, expected, actual)
