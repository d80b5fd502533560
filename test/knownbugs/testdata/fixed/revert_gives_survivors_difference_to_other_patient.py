"""history.md: "Under the other parent, an edit can mean that parent, as an upsert ... does. So it is an `update` conflict of the returned row".

Patient 2 owes 10, and is merged into patient 1 by mistake. Patient 1 is then charged 5, by an upsert of a `sum` column. After the revert, patient 2
owes 15 and patient 1 nothing. No conflict is open, and the review list is empty. A `latest` column behaves alike. The control has the default policy.
"""

from harness import IS_CONTROL, create_cluster, report_result

policy = "" if IS_CONTROL else "COMMENT 'mesh:merge=sum'"
(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    f"CREATE TABLE balances (patient_id INT PRIMARY KEY, amount INT {policy}, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1), (2)",
    "INSERT INTO balances VALUES (2, 10)",
)
merge_commit = a.commit_statements("BEGIN", "UPDATE balances SET patient_id = 1 WHERE patient_id = 2", "DELETE FROM patients WHERE id = 2", "COMMIT")
a.run_query("INSERT INTO balances VALUES (1, 5) ON DUPLICATE KEY UPDATE amount = amount + 5")
a.run_query(f"CALL mesh_revert('{merge_commit}')")
rows = a.run_query("SELECT patient_id, amount FROM balances ORDER BY patient_id")
conflict_count, review_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts")), len(a.run_query(f"CALL mesh_review('{merge_commit}')"))
report_result(
    rows == [["1", "5"], ["2", "10"]] or conflict_count + review_count > 0,
    "amounts of 5 and 10, a conflict or a row to review",
    f"rows={rows}, conflict_count={conflict_count}, review_count={review_count}",
)
