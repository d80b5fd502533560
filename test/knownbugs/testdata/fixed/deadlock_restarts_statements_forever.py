"""Two transactions read an index range under shared locks, then both move one row into that range. Neither UPDATE ever returns.

Each deadlock victim releases its statement's row lock and restarts, so no error 1213 or 1205 is raised, and the node uses a full core.
The control runs the second transaction after the first has committed. CASE_FOR_SHARE=1 reads with FOR SHARE instead of INSERT ... SELECT.
"""

import os
import threading
import time

from harness import IS_CONTROL, Connection, SqlError, create_cluster, report_result

LOCK_TIMEOUT_SECONDS: int = 50
WAIT_SECONDS: int = 120

(node,) = create_cluster(
    1,
    "CREATE TABLE beds (id INT PRIMARY KEY, ward INT, KEY (ward))",
    "CREATE TABLE census (id INT PRIMARY KEY, bed_count INT)",
    "INSERT INTO beds VALUES (1, 1), (2, 2), (3, 3), (4, 4)",
)
outcomes: dict[int, object] = {}


def read_ward(connection: Connection, index: int) -> None:
    connection.run_query(f"SET innodb_lock_wait_timeout = {LOCK_TIMEOUT_SECONDS}")
    connection.run_query("BEGIN")
    if os.environ.get("CASE_FOR_SHARE") == "1":
        connection.run_query("SELECT COUNT(*) FROM beds WHERE ward = 1 FOR SHARE")
    else:
        connection.run_query(f"INSERT INTO census SELECT {index}, COUNT(*) FROM beds WHERE ward = 1")


def move_bed(connection: Connection, index: int) -> None:
    try:
        connection.run_query("UPDATE beds SET ward = 1 WHERE id = 4")
        connection.run_query("COMMIT")
        outcomes[index] = "committed"
    except SqlError as error:
        outcomes[index] = error.args[0]
        connection.run_query("ROLLBACK")
    except OSError:
        pass


connections: list[Connection] = [node.open_connection(), node.open_connection()]
for index, connection in enumerate(connections):
    read_ward(connection, index)
    if IS_CONTROL:
        move_bed(connection, index)
cpu_start, deadline = node.get_cpu_seconds(), time.monotonic() + WAIT_SECONDS
if not IS_CONTROL:
    for index, connection in enumerate(connections):
        threading.Thread(target=move_bed, args=(connection, index), daemon=True).start()
while len(outcomes) < 2 and time.monotonic() < deadline:
    time.sleep(0.1)
report_result(
    len(outcomes) == 2 and "committed" in outcomes.values(),
    f"one commit, and a commit or an error for the other transaction, within {WAIT_SECONDS} s",
    f"outcomes={outcomes}, cpu_seconds={node.get_cpu_seconds() - cpu_start:.1f}",
)
