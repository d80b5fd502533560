"""A restored scoped laptop has synced with the only node that it ever contacted, which has no --advertise, and refuses SQL while an unrelated full laptop is away.

Downloads now enrol every full member, so CaughtUp.isWitness requires each of them. CASE_CONTROL=1 omits the full laptop.
"""

from harness import IS_CONTROL, Node, SqlError, report_result
from nodes import attach_node, join_scoped_node, run_checked, start_without_sql, sync_checked, wait_until
from queries import try_statement

office = Node("office")
office.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)", "CALL mesh_set_scope_root('patients', 'clinic')", "CALL mesh_set_scope('north', '[1]')")
if not IS_CONTROL:
    Node("analyst", office).stop_process()
scoped = join_scoped_node("scoped", office, "north")
restored = attach_node("scoped", "restored")
run_checked(scoped, "backup", restored.directory)
scoped.run_query("INSERT INTO patients VALUES (1, 1)")
sync_checked(scoped, office)
scoped.stop_process()
start_without_sql(restored)
sync_checked(restored, office)
wait_until(lambda: restored.run_command("sql", "SELECT 1").returncode == 0, timeout=6)
rows: list[list[str]] | SqlError = try_statement(restored, "SELECT id FROM patients")
report_result(rows == [["1"]], [["1"]], rows)
