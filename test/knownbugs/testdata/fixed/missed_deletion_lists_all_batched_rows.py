"""A migration copies a table, clears it in two batches and drops it. Another node deletes row 1 after the copy.

The drop also lists row 2, the only row of the first batch. CASE_CONTROL=1 omits the deletion.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

first, second = create_cluster(2, "CREATE TABLE old_doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO old_doses VALUES (1, 1), (2, 2), (11, 3), (12, 4)")
first.set_drop_cutoff()
first.commit_statements("CREATE TABLE new_doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO new_doses SELECT * FROM old_doses")
if not IS_CONTROL:
    second.run_query("DELETE FROM old_doses WHERE id = 1")
sync_nodes(first, second)
first.commit_statements("DELETE FROM old_doses WHERE id < 10", "DELETE FROM old_doses WHERE id >= 10", "DROP TABLE old_doses")
expected = [] if IS_CONTROL else [["delete", "new_doses", "[1]"], ["schema", "old_doses", "[1]"]]
report_result(list_conflicts(first) == expected, expected, list_conflicts(first))
