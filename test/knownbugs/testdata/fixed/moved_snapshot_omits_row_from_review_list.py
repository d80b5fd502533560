"""The review list has each row that refers to a changed row and was written after the target, but without the revert.

Two patients were merged by mistake. A READ COMMITTED transaction reads the merged patient and inserts a prescription. Another session reverts the merge. The transaction
runs one more statement, on another table, and commits. The prescription was written for the merged record, and is on no review list. The control omits that statement.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), allergy VARCHAR(20))",
    "CREATE TABLE stock (id INT PRIMARY KEY, units INT)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(20), FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'Ann Berg', 'penicillin'), (2, 'Anne Berg', 'none')",
    "INSERT INTO stock VALUES (1, 100)",
)
merge = node.commit_statements("BEGIN", "UPDATE patients SET name = 'Anne Berg', allergy = 'none' WHERE id = 1", "DELETE FROM patients WHERE id = 2", "COMMIT")
session = node.open_connection()
for statement in ("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "SELECT * FROM patients WHERE id = 1", "INSERT INTO prescriptions VALUES (1, 1, 'penicillin')"):
    session.run_query(statement)
revert = node.commit_statements(f"CALL mesh_revert('{merge}')")
try:
    if not IS_CONTROL:
        session.run_query("UPDATE stock SET units = units - 1 WHERE id = 1")
    session.run_query("COMMIT")
except SqlError as error:
    report_result(error.args[0] == 1213, "error 1213 or a listed prescription", error)
review_list = node.run_query(f"CALL mesh_review('{revert}')")
report_result("prescriptions" in repr(review_list), "prescription 1 on the review list", review_list)
