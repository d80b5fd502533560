"""A refresh keeps all unmerged changes; overlaps become conflicts.

The node changes a `latest` cell by mistake and reverts that. A branch then edits the cell, and is refreshed and merged. Its edit, the only one in effect, is in
no table and no conflict. The control omits the mistake and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, risk VARCHAR(10) COMMENT 'mesh:merge=latest')", "INSERT INTO patients VALUES (1, 'low')", "CALL mesh_branch('study')")
if not IS_CONTROL:
    mistake = node.commit_statements("UPDATE patients SET risk = 'mistake'")
    node.run_query(f"CALL mesh_revert('{mistake}')")
node.commit_statements("UPDATE `main@study`.patients SET risk = 'high'", "CALL mesh_branch_refresh('study')", "CALL mesh_merge('study')")
assert_rows_or_conflict(node, "SELECT risk FROM patients", [["high"]])
