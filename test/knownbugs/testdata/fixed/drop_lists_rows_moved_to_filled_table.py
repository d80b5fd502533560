"""A node that has deleted as many rows as it copied has moved them, and a drop does not list those deletions (schema-changes.md).

A node moves two rows to an archive, and drops their table. Because the archive has one other row, both deletions are schema conflicts. Applying them to the new
table, as the manual advises, deletes the only copies. The control's archive has no other row.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(node,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY, note VARCHAR(20))", "INSERT INTO visits VALUES (1, 'x'), (2, 'y'), (3, 'z')", "CREATE TABLE archive LIKE visits")
if not IS_CONTROL:
    node.run_query("INSERT INTO archive VALUES (9, 'paper')")
node.set_drop_cutoff()
node.commit_statements("INSERT INTO archive SELECT * FROM visits WHERE id < 3", "DELETE FROM visits WHERE id < 3", "DROP TABLE visits")
report_result(not list_conflicts(node), "no conflict", list_conflicts(node))
