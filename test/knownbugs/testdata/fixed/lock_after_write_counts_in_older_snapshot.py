"""A check under a row lock holds on one node (applications.md).

A transaction writes a log row, locks the ward and counts its admissions. Another has admitted a patient under that lock in between, so nobody waits.
The count is from the snapshot of the log row, and two patients get the one bed. InnoDB's snapshot starts at the count. The control writes the log row last.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(node,) = create_cluster(
    1, "CREATE TABLE wards (id INT PRIMARY KEY)", "INSERT INTO wards VALUES (1)", "CREATE TABLE admissions (id INT PRIMARY KEY, ward_id INT)", "CREATE TABLE requests (id INT PRIMARY KEY)"
)
second = node.open_connection()
second.run_query("BEGIN")
if not IS_CONTROL:
    second.run_query("INSERT INTO requests VALUES (2)")
node.commit_statements("BEGIN", "SELECT * FROM wards WHERE id = 1 FOR UPDATE", "INSERT INTO admissions VALUES (1, 1)", "COMMIT")
try:
    second.run_query("SELECT * FROM wards WHERE id = 1 FOR UPDATE")
    if second.run_query("SELECT COUNT(*) FROM admissions WHERE ward_id = 1") == [["0"]]:
        second.run_query("INSERT INTO admissions VALUES (2, 1)")
    if IS_CONTROL:
        second.run_query("INSERT INTO requests VALUES (2)")
    second.run_query("COMMIT")
except SqlError as error:
    if error.args[0] != 1213:
        raise
admission_count = node.get_value("SELECT COUNT(*) FROM admissions")
report_result(admission_count == "1", "admission_count=1", f"admission_count={admission_count}")
