"""Results are MySQL's. There, SKIP LOCKED applies only to the tables of its own query block.

A worker takes the next prescription for which the patient has no allergy, with FOR UPDATE SKIP LOCKED on the outer query. Another
session has an uncommitted edit of the allergy's note. The NOT EXISTS subquery, which has no locking clause, omits that locked row, so
the worker gets the penicillin prescription of the allergic patient. MariaDB returns prescription 2. An error is also accepted.
The control commits the edit first.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE allergies (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), note VARCHAR(20), KEY (patient_id))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), state VARCHAR(10))",
    "INSERT INTO allergies VALUES (1, 1, 'penicillin', NULL)",
    "INSERT INTO prescriptions VALUES (1, 1, 'penicillin', 'new'), (2, 2, 'aspirin', 'new')",
)
editor = a.open_connection()
editor.run_query("BEGIN")
editor.run_query("UPDATE allergies SET note = 'severe' WHERE id = 1")
if IS_CONTROL:
    editor.run_query("COMMIT")
a.run_query("SET innodb_lock_wait_timeout = 2")
a.run_query("BEGIN")
try:
    rows = a.run_query(
        "SELECT id, drug FROM prescriptions p WHERE state = 'new' AND NOT EXISTS (SELECT 1 FROM allergies a WHERE a.patient_id = p.patient_id "
        "AND a.drug = p.drug) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    )
except SqlError as error:
    report_result(error.args[0] in (1205, 1235), "prescription 2 or a refusal", error)
report_result(rows == [["2", "aspirin"]], "[['2', 'aspirin']]", rows)
