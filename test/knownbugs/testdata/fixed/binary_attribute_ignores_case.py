"""Results are MySQL's. The attribute BINARY, as in Sequelize's STRING.BINARY and UUID, gives a column the binary collation of its character set.

Without a character set on the column or in its CREATE TABLE, the attribute is discarded with no warning, and the column ignores case.
An upsert of the sample `AB3X` then overwrites the result of the sample `aB3x`. MySQL 8.0.33 and MariaDB 10.11 keep both rows.
The control declares COLLATE utf8mb4_bin.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

(a,) = create_cluster(1)
created = try_statement(a, f"CREATE TABLE samples (id INT PRIMARY KEY AUTO_INCREMENT, code VARCHAR(9) {'COLLATE utf8mb4_bin' if IS_CONTROL else 'BINARY'} UNIQUE, result VARCHAR(9))")
if isinstance(created, SqlError):
    report_result(True, "two rows or a refusal", created)
for code, result in ("aB3x", "positive"), ("AB3X", "negative"):
    a.run_query(f"INSERT INTO samples (code, result) VALUES ('{code}', '{result}') ON DUPLICATE KEY UPDATE result = VALUES(result)")
rows, expected = a.run_query("SELECT code, result FROM samples ORDER BY id"), [["aB3x", "positive"], ["AB3X", "negative"]]
report_result(rows == expected, expected, rows)
