"""A migration copies a table, deletes its rows one by one and drops it. The drop must list the row that a user of the same node has deleted meanwhile."""

from harness import create_cluster, report_result
from queries import list_conflicts

(server,) = create_cluster(1, "CREATE TABLE old_doses (id INT PRIMARY KEY, dose INT)", "INSERT INTO old_doses VALUES (1, 1), (2, 2), (3, 3)")
server.set_drop_cutoff()
server.commit_statements("CREATE TABLE new_doses LIKE old_doses", "INSERT INTO new_doses SELECT * FROM old_doses")
server.open_connection().run_query("DELETE FROM old_doses WHERE id = 2")
server.commit_statements(*(f"DELETE FROM old_doses WHERE id = {row_id}" for row_id in (1, 2, 3)), "DROP TABLE old_doses")
expected = [["schema", "old_doses", "[2]"]]
report_result(list_conflicts(server) == expected, expected, list_conflicts(server))
