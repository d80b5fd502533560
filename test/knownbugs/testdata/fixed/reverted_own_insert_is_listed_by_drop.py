"""A connection copies a table, inserts a row into the original, reverts that insert, and drops the original. Beside another connection's edit, which the copy
has missed, the drop needlessly lists that row.

CASE_CONTROL=1 omits the insert and its revert.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts

(a,) = create_cluster(1, "CREATE TABLE doses (id INT PRIMARY KEY, amount INT)", "INSERT INTO doses VALUES (1, 10), (2, 20)")
a.set_drop_cutoff()
client = a.open_connection()
for statement in ("CREATE TABLE copied (id INT PRIMARY KEY, amount INT)", "SELECT * FROM doses", "INSERT INTO copied VALUES (1, 10), (2, 20)"):
    client.run_query(statement)
a.run_query("UPDATE doses SET amount = 99 WHERE id = 1")
if not IS_CONTROL:
    client.run_query("INSERT INTO doses VALUES (3, 30)")
    client.run_query(f"CALL mesh_revert('{client.run_query('SELECT mesh_last_commit()')[0][0]}')")
client.run_query("DROP TABLE doses")
conflict_count: int = count_conflicts(a)
report_result(conflict_count == 1, "conflict_count=1", f"{conflict_count=}")
