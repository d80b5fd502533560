"""The drop of a column lists each write that its copy lacks.

A migration copies a column. After a later edit, it repeats the UPDATE, and that commit is reverted. The drop still counts the second copy, so the edit is in no
column and no conflict. The control omits the second copy and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

COPY = "UPDATE patients SET allergies = allergy"
(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none')")
node.set_drop_cutoff()
node.commit_statements("ALTER TABLE patients ADD allergies TEXT", COPY)
node.open_connection().run_query("UPDATE patients SET allergy = 'penicillin'")
if not IS_CONTROL:
    node.run_query(f"CALL mesh_revert('{node.commit_statements(COPY)}')")
node.run_query("ALTER TABLE patients DROP allergy")
assert_rows_or_conflict(node, "SELECT allergies FROM patients", [["penicillin"]])
