"""A row leaves a review list only when it is deleted, given another parent or marked as reviewed (history.md, "The review list").

Patient 2 is merged into patient 1 by mistake, and visit 30 is then recorded for the merged patient. The revert lists that visit.
Patient 1 then gets the key 7, which cascades. She is the same row, but the list is now empty, and no conflict is open.
The list is also empty if the key changes before the revert. The control omits the key update.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON UPDATE CASCADE)",
    "INSERT INTO patients VALUES (1), (2), (3)",
    "INSERT INTO visits VALUES (10, 1), (20, 2)",
)
merge_commit = a.commit_statements("BEGIN", "UPDATE visits SET patient_id = 1 WHERE patient_id = 2", "DELETE FROM patients WHERE id = 2", "COMMIT")
a.run_query("INSERT INTO visits VALUES (30, 1)")
a.run_query(f"CALL mesh_revert('{merge_commit}')")
if not IS_CONTROL:
    a.run_query("UPDATE patients SET id = 7 WHERE id = 1")
listed_keys = [row[2] for row in a.run_query(f"CALL mesh_review('{merge_commit}')")]
conflict_keys = [key for (key,) in a.run_query("SELECT row_key FROM mesh_conflicts WHERE table_name = 'visits'")]
report_result("[30]" in listed_keys + conflict_keys, "visit [30] on the review list or in a conflict", f"listed_keys={listed_keys}, conflict_keys={conflict_keys}")
