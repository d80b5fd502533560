"""Locking reads "wait for row locks, and then use the latest rows. The whole transaction moves to that later snapshot"
(docs/reference/sql-transactions.md).

Two sessions with default settings admit a patient to a ward with one bed. Each runs BEGIN, locks the ward FOR UPDATE as its first
statement, counts the admissions, inserts if a bed is free, and commits. The second waits for the first's lock. Its snapshot dates from
before that wait, so it counts 0, and both commits succeed. MariaDB counts 1. Error 1213 is also accepted.
The control starts the second transaction after the first has committed.
"""

import concurrent.futures
import time

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE wards (id INT PRIMARY KEY, bed_count INT)",
    "CREATE TABLE admissions (id INT AUTO_INCREMENT PRIMARY KEY, ward_id INT, patient_id INT, FOREIGN KEY (ward_id) REFERENCES wards (id))",
    "INSERT INTO wards VALUES (1, 1)",
)


def admit_patient(patient_id: int, delay_seconds: float) -> None:
    connection = a.open_connection()
    try:
        connection.run_query("BEGIN")
        bed_count = int(connection.run_query("SELECT bed_count FROM wards WHERE id = 1 FOR UPDATE")[0][0])
        time.sleep(delay_seconds)
        admission_count = int(connection.run_query("SELECT COUNT(*) FROM admissions WHERE ward_id = 1")[0][0])
        if admission_count < bed_count:
            connection.run_query(f"INSERT INTO admissions (ward_id, patient_id) VALUES (1, {patient_id})")
        connection.run_query("COMMIT")
        return admission_count
    except SqlError as error:
        if error.args[0] != 1213:
            raise
        return "error 1213"


with concurrent.futures.ThreadPoolExecutor() as executor:
    first = executor.submit(admit_patient, 1, 2)
    first.result() if IS_CONTROL else time.sleep(0.7)
    counts = [admit_patient(2, 0), first.result()][::-1]
row_count = int(a.get_value("SELECT COUNT(*) FROM admissions"))
report_result(row_count == 1, "1 admission for bed_count=1", f"{row_count} admissions; the counts under the lock were {counts}")
