"""Writes "use the latest rows" or fail with error 1213 (docs/reference/sql-transactions.md), as they use them in MySQL.

A transaction reads an unrelated table. Another session then commits a prescription. The transaction now stops the patient's
prescriptions, by an UPDATE with IN (subquery), an UPDATE with a join and a DELETE with a join. Each returns OK and misses the
prescription that was committed before it started; no lock is held by anybody. MariaDB changes both rows, and so does meshdb for
WHERE patient_id = 1. The control uses that condition.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE settings (id INT PRIMARY KEY)",
    "CREATE TABLE patients (id INT PRIMARY KEY, record_number VARCHAR(10))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, is_active INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'R1'), (2, 'R2')",
)
STATEMENTS = (
    ["UPDATE prescriptions SET is_active = 0 WHERE patient_id = 1"]
    if IS_CONTROL
    else [
        "UPDATE prescriptions SET is_active = 0 WHERE patient_id IN (SELECT id FROM patients WHERE record_number = 'R1')",
        "UPDATE prescriptions r JOIN patients p ON p.id = r.patient_id SET r.is_active = 0 WHERE p.record_number = 'R1'",
        "DELETE r FROM prescriptions r JOIN patients p ON p.id = r.patient_id WHERE p.record_number = 'R1'",
    ]
)
other, failed_statements = a.open_connection(), []
for statement in STATEMENTS:
    a.commit_statements("DELETE FROM prescriptions", "INSERT INTO prescriptions VALUES (1, 1, 1), (2, 2, 1)")
    a.run_query("BEGIN")
    a.run_query("SELECT * FROM settings")
    other.run_query("INSERT INTO prescriptions VALUES (3, 1, 1)")
    try:
        a.run_query(statement)
        a.run_query("COMMIT")
    except SqlError as error:
        if error.args[0] != 1213:
            raise
        continue
    if a.run_query("SELECT id FROM prescriptions WHERE patient_id = 1 AND is_active = 1"):
        failed_statements.append(statement[:40])
report_result(not failed_statements, "no active prescription of patient 1, or error 1213", f"an active prescription after {failed_statements}")
