"""Results are MySQL's, or a refusal. In MySQL 8, `&`, `|`, `~`, the shifts, BIT_COUNT and BIT_OR work on the bytes of binary columns.

meshdb converts each operand to the number 0, so a test of flags that are stored as BINARY(2) finds no row. MySQL 8.0.33 finds row 1.
The control stores the flags as integers.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

column_type = "INT" if IS_CONTROL else "BINARY(2)"
(a,) = create_cluster(1, f"CREATE TABLE patients (id INT PRIMARY KEY, given {column_type}, due {column_type})", "INSERT INTO patients VALUES (1, 0x0103, 0x0101), (2, 0x0002, 0x0101)")
rows = try_statement(a, "SELECT id, BIT_COUNT(given) FROM patients WHERE given & due = due")
report_result(isinstance(rows, SqlError) or rows == [["1", "3"]], "[['1', '3']] or a refusal", rows)
