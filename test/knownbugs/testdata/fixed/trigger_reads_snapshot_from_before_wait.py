"""Writes and locking reads "wait for row locks, and then use the latest rows" (docs/reference/sql-transactions.md).

A BEFORE INSERT trigger locks the ward FOR UPDATE, counts its admissions, and refuses one too many. One session has inserted and not yet committed.
A second session's INSERT waits in the trigger for the ward's lock, and then counts in the snapshot from before the wait. Both admissions commit, under
autocommit and under READ COMMITTED. MariaDB refuses the second. The control commits the first before the second starts.
"""

import threading

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE wards (id INT PRIMARY KEY, bed_count INT)",
    "CREATE TABLE admissions (id INT PRIMARY KEY, ward_id INT, KEY (ward_id))",
    "INSERT INTO wards VALUES (1, 1), (2, 1)",
    "CREATE TRIGGER check_beds BEFORE INSERT ON admissions FOR EACH ROW BEGIN DECLARE capacity INT; "
    "SELECT bed_count INTO capacity FROM wards WHERE id = NEW.ward_id FOR UPDATE; "
    "IF (SELECT COUNT(*) FROM admissions WHERE ward_id = NEW.ward_id) >= capacity THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'the ward is full'; END IF; END",
)
first = a.open_connection()
for ward_id, opening_statements in ((1, []), (2, ["SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN"])):
    first.run_query("BEGIN")
    first.run_query(f"INSERT INTO admissions VALUES ({ward_id * 10}, {ward_id})")
    timer = threading.Timer(0 if IS_CONTROL else 1.5, first.run_query, ["COMMIT"])
    timer.start()
    if IS_CONTROL:
        timer.join()
    try:
        a.commit_statements(*opening_statements, f"INSERT INTO admissions VALUES ({ward_id * 10 + 1}, {ward_id})", "COMMIT")
    except SqlError as error:
        if error.args[0] not in (1644, 1213):
            raise
        a.run_query("ROLLBACK")
    timer.join()
counts = [count for (count,) in a.run_query("SELECT COUNT(*) FROM admissions GROUP BY ward_id ORDER BY ward_id")]
report_result(counts == ["1", "1"], "admissions ['1', '1'] under autocommit and READ COMMITTED", counts)
