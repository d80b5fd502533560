"""Results are MySQL's: an explicit value of an AUTO_INCREMENT column is converted like any other, and a strict write refuses text that is no number.

A staging table holds patient numbers as `17.0`, which is how pandas writes an integer column with gaps. INSERT ... SELECT discards each number and
generates another, with no warning, so the visits of patient 1 belong to another patient. `12-B` and `P17` get generated keys too.
MySQL 8.0.33 stores 17 and 1, and refuses the other two. The control omits AUTO_INCREMENT.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

(a,) = create_cluster(
    1,
    f"CREATE TABLE patients (id INT PRIMARY KEY {'' if IS_CONTROL else 'AUTO_INCREMENT'}, name VARCHAR(20))",
    "CREATE TABLE staged_patients (line INT PRIMARY KEY, id TEXT, name TEXT)",
    "INSERT INTO staged_patients VALUES (1, '17.0', 'patient 17'), (2, '1.0', 'patient 1')",
)
copied = try_statement(a, "INSERT INTO patients SELECT id, name FROM staged_patients ORDER BY line")
try_statement(a, "INSERT INTO patients VALUES ('12-B', 'patient 12-B')")
rows, expected = a.run_query("SELECT id, name FROM patients ORDER BY id"), [] if isinstance(copied, SqlError) else [["1", "patient 1"], ["17", "patient 17"]]
report_result(rows == expected, expected, rows)
