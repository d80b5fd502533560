"""The revert of a patient merge loses no later edit, and a write is shown on the row that its author meant, or is in a conflict.
history.md: "Under the other parent, an edit can mean that parent, as an upsert ... does. So it is an `update` conflict of the returned row".

Allergies have a surrogate key and UNIQUE (patient_id, allergen). Patient 2, who has a mild latex allergy, is merged into patient 1 by mistake.
A nurse then records a severe latex allergy for patient 1, by an upsert. After the revert, patient 2 has the severe allergy and patient 1 has none.
No conflict is open, and the review list is empty. The control has (patient_id, allergen) as its primary key, and gets a conflict.
"""

from harness import IS_CONTROL, create_cluster, report_result

keys = "PRIMARY KEY (patient_id, allergen)" if IS_CONTROL else "PRIMARY KEY (id), UNIQUE (patient_id, allergen)"
(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    f"CREATE TABLE allergies (id INT, patient_id INT, allergen VARCHAR(20), severity VARCHAR(10), {keys}, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1), (2)",
    "INSERT INTO allergies VALUES (100, 2, 'latex', 'mild')",
)
merge_commit = a.commit_statements("BEGIN", "UPDATE allergies SET patient_id = 1 WHERE patient_id = 2", "DELETE FROM patients WHERE id = 2", "COMMIT")
a.run_query("INSERT INTO allergies VALUES (101, 1, 'latex', 'severe') ON DUPLICATE KEY UPDATE severity = 'severe'")
a.run_query(f"CALL mesh_revert('{merge_commit}')")
rows = a.run_query("SELECT patient_id, severity FROM allergies ORDER BY patient_id")
conflict_count, review_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts")), len(a.run_query(f"CALL mesh_review('{merge_commit}')"))
report_result(
    ["1", "severe"] in rows or conflict_count + review_count > 0,
    "a severe allergy of patient 1, a conflict or a row to review",
    f"rows={rows}, conflict_count={conflict_count}, review_count={review_count}",
)
