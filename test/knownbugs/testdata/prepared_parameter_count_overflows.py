#!/usr/bin/env python3
"""A prepared statement with 65,529 to 65,535 parameters, which docs/limits.md allows, closes the connection when it is executed.

The length of the NULL bitmap is computed in 16 bits. CASE_CONTROL=1 uses 65,525 parameters.
"""

import os
import struct

from harness import SqlError, create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
COM_STMT_PREPARE, COM_STMT_EXECUTE, TYPE_LONG = b"\x16", b"\x17", b"\x03\x00"
COLUMN_COUNT = 5

row_count = 13105 if IS_CONTROL else 13107
parameter_count = row_count * COLUMN_COUNT
(node,) = create_cluster(1, "CREATE TABLE readings (id INT PRIMARY KEY, a INT, b INT, c INT, d INT)")
connection = node.open_connection(120)
connection.write_packet(COM_STMT_PREPARE + b"INSERT INTO readings VALUES " + b",".join([b"(?,?,?,?,?)"] * row_count), 0)
statement_id = connection.read_packet()[1:5]
for _ in range(parameter_count + 1):  # The parameter definitions and an EOF packet.
    connection.read_packet()
connection.write_packet(
    COM_STMT_EXECUTE
    + statement_id
    + struct.pack("<BI", 0, 1)
    + bytes((parameter_count + 7) // 8)
    + b"\x01"
    + TYPE_LONG * parameter_count
    + struct.pack(f"<{parameter_count}i", *range(parameter_count)),
    0,
)
try:
    connection.read_packet()
    outcome = "OK"
except (SqlError, OSError) as error:
    outcome = repr(error)
stored_count = int(node.get_value("SELECT COUNT(*) FROM readings"))
report_result(stored_count == row_count, f"{row_count} rows from {parameter_count} parameters", f"{stored_count} rows and {outcome}")
