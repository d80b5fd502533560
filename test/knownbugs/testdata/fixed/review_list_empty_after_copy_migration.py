"""A row leaves a review list only if it is deleted, given another parent or marked as reviewed.

The revert of a patient merge lists a newer visit for review. A migration then copies the visits to a new table under the same keys, and drops the old one.
The list is empty, although nobody has decided whose visit it is. The control migrates by ALTER TABLE.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

EXPECTED = "the newer visit in the review list or a conflict, or a refusal"
VISITS = "CREATE TABLE visits (id {} PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))"
(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)", VISITS.format("INT"), "INSERT INTO patients VALUES (1), (2)", "INSERT INTO visits VALUES (1, 1)")
mistake = node.commit_statements("BEGIN", "UPDATE visits SET patient_id = 2 WHERE patient_id = 1", "DELETE FROM patients WHERE id = 1", "COMMIT")
node.commit_statements("INSERT INTO visits VALUES (5, 2)", f"CALL mesh_revert('{mistake}')")
assert len(node.run_query(f"CALL mesh_review('{mistake}')")) == 1
try:
    if IS_CONTROL:
        node.run_query("ALTER TABLE visits MODIFY id BIGINT")
    else:
        node.commit_statements("RENAME TABLE visits TO old_visits", VISITS.format("BIGINT"), "INSERT INTO visits SELECT * FROM old_visits", "DROP TABLE old_visits")
    review_rows = node.run_query(f"CALL mesh_review('{mistake}')")
except SqlError as error:
    report_result(True, EXPECTED, error)
conflicts = node.run_query("SELECT id FROM mesh_conflicts")
report_result("[5]" in str(review_rows) or bool(conflicts), EXPECTED, f"review_rows={review_rows}, conflict_count={len(conflicts)}")
