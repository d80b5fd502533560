"""Results are MySQL's. There, `CASE value WHEN text` compares the text of a JSON value.

SQLAlchemy reads each typed JSON member with `CASE JSON_EXTRACT(...) WHEN 'null' THEN NULL ELSE ... END`. meshdb compares as JSON,
so an unrecorded weight is 0 instead of NULL, and the average of 70 and null is 35. MySQL 8.0.33 and MariaDB 10.11 return 70.
The control omits the member instead of storing null.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

unrecorded = "{}" if IS_CONTROL else '{"weight": null}'
(a,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY, vitals JSON)", f"""INSERT INTO visits VALUES (1, '{{"weight": 70}}'), (2, '{unrecorded}')""")
member = "JSON_EXTRACT(vitals, '$.weight')"
rows = try_statement(a, f"SELECT AVG(CASE {member} WHEN 'null' THEN NULL ELSE CAST({member} AS SIGNED INTEGER) END) FROM visits")
report_result(isinstance(rows, SqlError) or float(rows[0][0]) == 70, "average=70 or a refusal", rows)
