"""A child belongs to the parent row that its author saw; if that UNIQUE value has passed to another row, it is a `foreign_key` conflict.

Rows are imported, and the foreign key to patients.record_number is added afterwards. Ann is deleted, which cascades to her visit. Her record number
is given to Cy. The revert of an earlier deletion of another of Ann's visits then shows that visit as Cy's, with no conflict.
conflicts.md lists this as a caveat. The control adds the foreign key before the rows.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

steps = ["INSERT INTO visits VALUES (10, 7), (11, 7)", "ALTER TABLE visits ADD FOREIGN KEY (record_number) REFERENCES patients (record_number) ON DELETE CASCADE"]
(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), record_number INT UNIQUE)",
    "CREATE TABLE visits (id INT PRIMARY KEY, record_number INT)",
    "INSERT INTO patients VALUES (1, 'Ann', 7)",
    *(reversed(steps) if IS_CONTROL else steps),
)
deletion = a.commit_statements("DELETE FROM visits WHERE id = 10")
a.commit_statements("DELETE FROM patients WHERE id = 1", "INSERT INTO patients VALUES (2, 'Cy', 7)", f"CALL mesh_revert('{deletion}')")
assert_rows_or_conflict(a, "SELECT name FROM visits JOIN patients USING (record_number)", [], [["Ann"]])
