"""The revert of a patient merge must list the rows that were written for the merged patient (history.md, "The review list").

Patient 2 is merged into patient 1 by mistake, and visit 30 is then recorded for the merged patient. Patient 1 is later merged into patient 3.
Both merges are reverted, the older first. Visit 30 is back at patient 1, but is on neither review list and in no conflict.
The control reverts the newer merge first.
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
second_commit = a.commit_statements("BEGIN", "UPDATE visits SET patient_id = 3 WHERE patient_id = 1", "DELETE FROM patients WHERE id = 1", "COMMIT")
for commit in [second_commit, merge_commit] if IS_CONTROL else [merge_commit, second_commit]:
    a.run_query(f"CALL mesh_revert('{commit}')")
listed_keys = [row[2] for commit in (merge_commit, second_commit) for row in a.run_query(f"CALL mesh_review('{commit}')")]
conflict_keys = [key for (key,) in a.run_query("SELECT row_key FROM mesh_conflicts WHERE table_name = 'visits'")]
report_result("[30]" in listed_keys + conflict_keys, "visit [30] on a review list or in a conflict", f"listed_keys={listed_keys}, conflict_keys={conflict_keys}")
