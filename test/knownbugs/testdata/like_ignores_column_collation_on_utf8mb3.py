#!/usr/bin/env python3
# On a utf8mb3 connection, LIKE with a pattern that is computed from a view's digest ignores the case-insensitive collation of the column.
# With CASE_CONTROL=1, the connection is utf8mb4.
import os

from harness import Node, report_result

node = Node("a")
node.commit_statements(
    "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, digest VARCHAR(64) COLLATE utf8mb4_unicode_ci)",
    "INSERT INTO t VALUES (1, 'a', UPPER(MD5('a')))",
    "CREATE VIEW v AS SELECT id, MD5(name) AS hashed FROM t",
)
node.run_query("SET NAMES " + ("utf8mb4" if os.environ.get("CASE_CONTROL") == "1" else "utf8mb3"))
rows = node.run_query("SELECT id FROM v JOIN t USING (id) WHERE digest LIKE CONCAT(hashed, '%')")
report_result(rows == [["1"]], "id 1", rows)
