"""Under sum, each update counts once as a difference from the value that its author saw.

Two nodes each count one visit in an added sum column, by the statement of Django's bulk_update: CASE WHEN id = ... THEN constant END. That counts as a
backfill, which replaces the value. The total is 1 instead of 2, and no conflict is open. The control assigns the plain constant.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))",
    "INSERT INTO patients VALUES (1, 'Ann')",
    "ALTER TABLE patients ADD visit_count INT NOT NULL DEFAULT 0 COMMENT 'mesh:merge=sum'",
    "UPDATE patients SET visit_count = 0",
)
for node in (a, b):
    node.run_query(f"UPDATE patients SET visit_count = {'1' if IS_CONTROL else 'CASE WHEN id = 1 THEN 1 ELSE NULL END'} WHERE id IN (1)")
sync_nodes(a, b)
expected, actual = ("2", []), (a.get_value("SELECT visit_count FROM patients"), list_conflicts(a))
report_result(actual == expected, expected, actual)
