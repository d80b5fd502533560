"""The review list has each row that refers to a changed row, and was written after the target but without the revert.

A patient merge is reverted, and the survivor's newer visit is on the review list. A migration then copies the visits to a new table and drops the old one.
The list is empty, although nobody has reviewed the visit. The control omits the migration.
"""

from api import get_resource
from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts, try_statement

VISITS = "(id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))"
(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY)", f"CREATE TABLE visits {VISITS}", "INSERT INTO patients VALUES (1), (2)", "INSERT INTO visits VALUES (20, 2)")
merge = node.commit_statements("BEGIN", "UPDATE visits SET patient_id = 1", "DELETE FROM patients WHERE id = 2", "COMMIT")
revert = node.commit_statements("INSERT INTO visits VALUES (30, 1)", f"CALL mesh_revert('{merge}')")
if not IS_CONTROL:
    node.commit_statements(f"CREATE TABLE encounters {VISITS}", "INSERT INTO encounters SELECT * FROM visits")
    try_statement(node, "DROP TABLE visits")
listed_keys, conflict_count = [row["row_key"] for row in get_resource(node, f"commits/{revert}/review")["dependent_rows"]], count_conflicts(node)
report_result([30] in listed_keys or conflict_count > 0, "visit [30] on the review list, or conflict_count>0", f"listed_keys={listed_keys}, conflict_count={conflict_count}")
