"""An acknowledged write is shown, is in a conflict, or was replaced by somebody who saw it. Under `latest`, only a concurrent SQL write
outranks a branch's edit, and "a merge outranks a revert" (conflicts.md).

A branch changes a `latest` column. On the node, the row is deleted by mistake and that deletion is reverted; nobody updates the column there.
The merge succeeds, but the column shows the value that the branch replaced, and no conflict is open. `restore` in place of the revert does the same.
The control omits the deletion and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(
    1, "CREATE TABLE patients (id INT PRIMARY KEY, risk VARCHAR(10))", "CALL mesh_set_policy('patients', 'risk', 'latest')", "INSERT INTO patients VALUES (1, 'low')", "CALL mesh_branch('analysis')"
)
if not IS_CONTROL:
    deletion = a.commit_statements("DELETE FROM patients WHERE id = 1")
    a.run_query(f"CALL mesh_revert('{deletion}')")
a.run_query("UPDATE `main@analysis`.patients SET risk = 'high' WHERE id = 1")
a.run_query("CALL mesh_merge('analysis')")
assert_rows_or_conflict(a, "SELECT risk FROM patients", [["high"]])
