"""A revert never overwrites a later edit, and returns the prior value if nothing has changed since.

On one node, a mistake sets a `latest` column, a nurse then sets the right value, and a second mistake overwrites that. Both mistakes are reverted,
the older first. The column shows the value from before the first mistake. The nurse's is in no table and no conflict. The control reverts the newer first.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))", "CALL mesh_set_policy('patients', 'phone', 'latest')", "INSERT INTO patients VALUES (1, 'outdated')")
first_mistake = a.commit_statements("UPDATE patients SET phone = 'mistake 1'")
a.run_query("UPDATE patients SET phone = 'correct' WHERE id = 1")
second_mistake = a.commit_statements("UPDATE patients SET phone = 'mistake 2'")
for commit in [second_mistake, first_mistake] if IS_CONTROL else [first_mistake, second_mistake]:
    a.run_query(f"CALL mesh_revert('{commit}')")
assert_rows_or_conflict(a, "SELECT phone FROM patients", [["correct"]])
