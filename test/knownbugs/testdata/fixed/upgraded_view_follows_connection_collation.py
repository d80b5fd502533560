"""A view and a trigger that format 3 stored must give the same results after the upgrade, on every connection.

MySQL evaluates a view or trigger in the collation of the connection that created it. meshdb uses that of the caller, whose default
this release changes to utf8mb4_0900_ai_ci unless the connection starts in an existing database. After the upgrade, a connection that
selects the database with USE gets other rows from the view, and the trigger stores another value.
MESHDB_FORMAT_3 is the earlier release. CASE_CONTROL=1 names the database in the handshake.
"""

import os
import struct
from typing import Any

import harness
from harness import Connection, IS_CONTROL, Node, report_result


class ConnectionWithoutDatabase(Connection):
    def write_packet(self, payload: bytes, sequence: int) -> None:
        if sequence == 1:  # the handshake response; clear CLIENT_CONNECT_WITH_DB
            capabilities = struct.unpack_from("<I", payload)[0] & ~0x8
            payload = struct.pack("<I", capabilities) + payload[4:].replace(b"main\0mysql_native", b"mysql_native")
        super().write_packet(payload, sequence)


def read_results(node: Node) -> Any:
    connection = (Connection if IS_CONTROL else ConnectionWithoutDatabase)(node.sql_port, node.token)
    for statement in ("USE main", "BEGIN", "INSERT INTO doses (id, milligrams) VALUES (3, 5)"):
        connection.run_query(statement)
    results = connection.run_query("SELECT * FROM dose_units ORDER BY unit_count"), connection.run_query("SELECT is_large FROM doses WHERE id = 3")
    connection.run_query("ROLLBACK")
    return results


current_binary, harness.BINARY = harness.BINARY, os.environ["MESHDB_FORMAT_3"]
node = Node("clinic")
node.commit_statements(
    "CREATE TABLE doses (id INT PRIMARY KEY, milligrams BIGINT, is_large INT)",
    "CREATE TRIGGER mark_large BEFORE INSERT ON doses FOR EACH ROW SET NEW.is_large = (IF(NEW.milligrams > 100, 'L', 'l') = 'L')",
    "INSERT INTO doses (id, milligrams) VALUES (1, 7), (2, 500)",
    "CREATE VIEW dose_units AS SELECT IF(milligrams > 100, 'L', 'l') AS unit, COUNT(*) AS unit_count FROM doses GROUP BY unit",
)
expected = read_results(node)
node.stop_process()
harness.BINARY = current_binary
node.start_process()
actual = read_results(node)
report_result(actual == expected, f"(view rows, stored value)={expected}", actual)
