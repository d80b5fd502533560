#!/usr/bin/env python3
"""The mode of SET TRANSACTION outlasts an autocommit SELECT and SET SESSION TRANSACTION, and ends at a refused write.

The expected error codes are MySQL 8.4's. CASE_CONTROL=1 runs each control instead of its trigger.
"""

import os

from harness import Connection, SqlError, create_cluster, report_result

WRITE = "UPDATE t SET n = n + 1"
CASES = [  # trigger, control, expected error code of WRITE
    ("SET TRANSACTION READ ONLY; SELECT id FROM t", "SET TRANSACTION READ ONLY; BEGIN; SELECT id FROM t; COMMIT", None),
    ("SET TRANSACTION READ WRITE; SET SESSION TRANSACTION READ ONLY", "SET SESSION TRANSACTION READ ONLY", 1792),
    (f"SET TRANSACTION READ ONLY; {WRITE}", "SET TRANSACTION READ ONLY", 1792),
]


def get_error_code(connection: Connection, statement: str) -> int | None:
    try:
        connection.run_query(statement)
    except SqlError as error:
        return int(error.args[0])
    return None


(node,) = create_cluster(1, "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)")
actual = []
for trigger, control, _ in CASES:
    session = node.open_connection()
    for text in (control if os.environ.get("CASE_CONTROL") == "1" else trigger).split("; "):
        get_error_code(session, text)
    actual.append(get_error_code(session, WRITE))
expected = [error_code for _, _, error_code in CASES]
report_result(actual == expected, expected, actual)
