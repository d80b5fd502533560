#!/usr/bin/env python3
# CREATE TABLE ... SELECT of some columns copies DEFAULT CURRENT_TIMESTAMP but omits the column's ON UPDATE, so the copy's
# modification time silently stops. A plain SELECT * keeps it, and MySQL 8.4 and MariaDB keep it for both. Comments are omitted
# too, and with them mesh:group and mesh:merge.
import os

from harness import SqlError, create_cluster, report_result

SETUP = [
    "CREATE TABLE notes (id INT PRIMARY KEY, n INT, changed DATETIME DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP)",
    "INSERT INTO notes VALUES (1, 0, '2020-01-01')",
]
TRIGGER = [
    "CREATE TABLE copied AS SELECT n, changed FROM notes",
    "UPDATE copied SET n = 1",
]
CONTROL = [
    "CREATE TABLE copied AS SELECT * FROM notes",
    "UPDATE copied SET n = 1",
]
QUERY, EXPECTED = "SELECT YEAR(changed) > 2020 FROM copied", [["1"]]

(node,) = create_cluster(1, *SETUP)
try:
    node.commit_statements(*(CONTROL if os.environ.get("CASE_CONTROL") == "1" else TRIGGER))
    actual = node.run_query(QUERY)
except (SqlError, ConnectionError) as error:
    actual = repr(error)
report_result(actual == EXPECTED, f"{EXPECTED} for {QUERY}", actual)
