"""Writes wait for row locks (docs/reference/sql-transactions.md), and an acknowledged write is not lost.

An UPDATE charges the patient of the next job, which a subquery claims with FOR UPDATE SKIP LOCKED. Another session briefly holds the
patient's row. The subquery's SKIP LOCKED also applies to the UPDATE's own table, so the statement returns OK and changes nothing.
MariaDB waits and then charges the patient. An error is also accepted. The control commits the other session first.
"""

import threading

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20), balance INT)",
    "CREATE TABLE jobs (id INT PRIMARY KEY, patient_id INT)",
    "INSERT INTO patients VALUES (1, NULL, 0)",
    "INSERT INTO jobs VALUES (1, 1)",
)
editor = a.open_connection()
editor.run_query("BEGIN")
editor.run_query("UPDATE patients SET phone = '555' WHERE id = 1")
timer = threading.Timer(0 if IS_CONTROL else 1.5, editor.run_query, ["COMMIT"])
timer.start()
if IS_CONTROL:
    timer.join()
try:
    a.run_query("UPDATE patients SET balance = balance + 50 WHERE id = (SELECT patient_id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)")
except SqlError as error:
    report_result(error.args[0] in (1213, 1235), "balance=50 or a refusal", error)
timer.join()
balance = a.get_value("SELECT balance FROM patients")
report_result(balance == "50", "balance=50 after the OK", f"balance={balance}")
