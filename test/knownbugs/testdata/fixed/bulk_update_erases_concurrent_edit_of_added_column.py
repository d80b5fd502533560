"""Saving a whole row is no write of an added column that it leaves unchanged (conflicts.md, "Filling an added column").

Node b records an allergy in an added column with the policy latest. Node a then renames two patients by the statement of Django's bulk_update, which assigns
each field CASE WHEN id = ... THEN constant END. That counts as a backfill, so the unchanged NULL hides the allergy, and no conflict is open.
The control saves the rows with plain constants.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import advance_clock
from queries import list_conflicts

a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'An'), (2, 'Bo')",
    "ALTER TABLE patients ADD allergy VARCHAR(20) COMMENT 'mesh:merge=latest'",
)
b.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
advance_clock()
if IS_CONTROL:
    a.commit_statements("UPDATE patients SET name = 'Ann', allergy = NULL WHERE id = 1", "UPDATE patients SET name = 'Bob', allergy = NULL WHERE id = 2")
else:
    a.run_query(
        "UPDATE patients SET name = CASE WHEN id = 1 THEN 'Ann' WHEN id = 2 THEN 'Bob' ELSE NULL END," " allergy = CASE WHEN id = 1 THEN NULL WHEN id = 2 THEN NULL ELSE NULL END WHERE id IN (1, 2)"
    )
sync_nodes(a, b)
expected, actual = ([["Ann", "penicillin"]], []), (a.run_query("SELECT name, allergy FROM patients WHERE id = 1"), list_conflicts(a))
report_result(actual == expected, expected, actual)
