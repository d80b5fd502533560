#!/usr/bin/env python3
"""Column definitions are wrong: an aliased column has no table or original name, the outer side of a LEFT JOIN is NOT NULL, and BOOLEAN has length 4.

mysql2's nestTables merges aliased columns of different tables, and JDBC reads a BOOLEAN as an Integer.
CASE_CONTROL=1 checks only a plain column.
"""

import os
import struct

from harness import Connection, create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def describe_column(connection: Connection, query: str) -> dict[str, object]:
    """Return the definition of the only column of query, which must return no rows."""
    connection.write_packet(b"\x03" + query.encode(), 0)
    _, packet, _, _ = [connection.read_packet() for _ in range(4)]
    names, offset = [], 0
    for _ in range(6):
        names.append(packet[offset + 1 : offset + 1 + packet[offset]].decode())
        offset += 1 + packet[offset]
    length, _, flags = struct.unpack_from("<IBH", packet, offset + 3)
    return {"table": names[2], "original_name": names[5], "length": length, "is_not_null": bool(flags & 1)}


(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, is_active BOOLEAN)")
checks = [("SELECT p.id FROM patients p", {"table": "p", "original_name": "id", "is_not_null": True})]
if not IS_CONTROL:
    checks += [
        ("SELECT p.id AS number FROM patients p", {"table": "p", "original_name": "id"}),
        ("SELECT q.id FROM patients p LEFT JOIN patients q ON q.id = p.id + 1", {"is_not_null": False}),
        ("SELECT is_active FROM patients", {"length": 1}),
    ]
connection, expected, actual = node.open_connection(), [fields for _, fields in checks], []
for query, fields in checks:
    definition = describe_column(connection, query)
    actual.append({name: definition[name] for name in fields})
report_result(actual == expected, expected, actual)
