#!/usr/bin/env python3
"""The rows of a stored procedure must be followed by an OK packet, as in MySQL and MariaDB.

mysql2 returns [rows, summary] for such a CALL, and applications read result[0] as the rows. meshdb sends no OK packet, so mysql2
returns the rows themselves, and result[0] is only the first row. CASE_CONTROL=1 sends the SELECT itself, which has no such packet.
"""

import os

from harness import create_cluster, report_result

SERVER_MORE_RESULTS_EXISTS, QUERY = 0x8, "SELECT id FROM patients ORDER BY id"
(node,) = create_cluster(
    1, "CREATE TABLE patients (id INT PRIMARY KEY)", "INSERT INTO patients VALUES (1), (2)", f"CREATE PROCEDURE list_patients() {QUERY}"
)
statement, expected_result_count = (QUERY, 1) if os.environ.get("CASE_CONTROL") else ("CALL list_patients()", 2)
connection = node.open_connection()
connection.write_packet(b"\x03" + statement.encode(), 0)
final_eof = [connection.read_packet() for _ in range(6)][-1]  # the column count, its definition, EOF, two rows and EOF
result_count = 2 if final_eof[3] & SERVER_MORE_RESULTS_EXISTS else 1
report_result(result_count == expected_result_count, f"result_count={expected_result_count}", f"result_count={result_count}")
