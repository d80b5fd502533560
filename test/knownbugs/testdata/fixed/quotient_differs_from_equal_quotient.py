"""A quotient of columns differs from the same quotient of constants, of a subquery and in COALESCE, so a DELETE removes a row at its bound.

MariaDB and format 4 give the expected results. CASE_CONTROL=1 divides by 4, which leaves no remainder.
"""

from harness import IS_CONTROL, Node, report_result

days = 4 if IS_CONTROL else 3
node = Node("a")
node.run_query("CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT, days INT)")
node.run_query(f"INSERT INTO prescriptions VALUES (1, 2, {days})")
conditions = [
    f"dose / days = 2 / {days}",
    f"dose / days >= 2 / {days}",
    "dose / days = (SELECT MAX(dose / days) FROM prescriptions)",
    "dose / days = COALESCE(dose / days, 0)",
]
failed_conditions = [condition for condition in conditions if node.run_query(f"SELECT id FROM prescriptions WHERE {condition}") != [["1"]]]
deleted_count = node.run_query(f"DELETE FROM prescriptions WHERE dose / days < 2 / {days}")
report_result(not failed_conditions and deleted_count == 0, "failed_conditions=[], deleted_count=0", f"{failed_conditions=}, {deleted_count=}")
