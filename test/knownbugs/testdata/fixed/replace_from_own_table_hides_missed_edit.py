"""A column's drop omits a synced edit that its copy missed, after a REPLACE ... SELECT that writes one row of totals (B2, B6, C6).

The REPLACE counts as a complete repetition of the copy, although it leaves the edited row alone. The control uses INSERT ... SELECT.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

a, b = create_cluster(2, "CREATE TABLE doses (id INT PRIMARY KEY, grams INT)", "INSERT INTO doses VALUES (1, 1), (2, 2), (3, 3)")
a.set_drop_cutoff()
a.commit_statements("ALTER TABLE doses ADD milligrams INT", "UPDATE doses SET milligrams = grams * 1000")
b.run_query("UPDATE doses SET grams = 9 WHERE id = 1")
sync_nodes(a, b)
a.run_query(("INSERT" if IS_CONTROL else "REPLACE") + " INTO doses SELECT 0, SUM(grams), SUM(milligrams) FROM doses")
a.run_query("ALTER TABLE doses DROP grams")
sync_nodes(a, b)
milligrams, conflicts = b.get_value("SELECT milligrams FROM doses WHERE id = 1"), list_conflicts(b)
report_result(any("1" in conflict[2] for conflict in conflicts), "a conflict for row 1", f"milligrams={milligrams}, conflicts={conflicts}")
