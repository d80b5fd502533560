"""The drop of a column that nothing has copied opens no conflict on a single node.

A flag is added, and set to 1 in one of 100 rows. An older flag is 1 in that row too, so its drop takes the newer one for its copy, and lists each of the 50 rows
that were inserted since as a schema conflict. The control does not set the newer flag.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, is_active BOOL NOT NULL DEFAULT 1)")
node.insert_rows("patients:id", 100, str)
node.run_query("ALTER TABLE patients ADD has_consented BOOL NOT NULL DEFAULT 0")
if not IS_CONTROL:
    node.run_query("UPDATE patients SET has_consented = 1 WHERE id = 1")
node.insert_rows("patients:id", 50, str, first_id=100)
node.run_query("ALTER TABLE patients DROP is_active")
report_result(count_conflicts(node) == 0, "conflict_count=0", count_conflicts(node))
