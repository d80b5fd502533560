"""A default of an INSERT reads an ENUM or CHAR column as the statement wrote it, not as it is stored (Q2).

MariaDB stores the expected values. The control writes each value in its stored form.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE referrals (id INT PRIMARY KEY, urgency ENUM('low', 'high'), code CHAR(5),"
    " first_urgency VARCHAR(9) DEFAULT (urgency), label VARCHAR(9) DEFAULT (CONCAT(code, '-1')))",
)
values = "(1, 'high', 'ab'), (2, 'high', 'ab')" if IS_CONTROL else "(1, 2, 'ab'), (2, 'HIGH', 'ab  ')"
a.run_query(f"INSERT INTO referrals (id, urgency, code) VALUES {values}")
rows: list[list[str]] = a.run_query("SELECT first_urgency, label FROM referrals ORDER BY id")
report_result(rows == [["high", "ab-1"]] * 2, [["high", "ab-1"]] * 2, rows)
