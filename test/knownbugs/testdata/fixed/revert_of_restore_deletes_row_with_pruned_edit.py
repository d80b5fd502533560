"""A restore has not seen an older edit of its row. The revert of the restore must keep the row, also on a node that has pruned that edit.

The control omits the gc.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

clinic, laptop, late, relay = create_cluster(4, "CREATE TABLE doses (id INT PRIMARY KEY, amount INT)", "INSERT INTO doses VALUES (1, 0)")
late.run_query("UPDATE doses SET amount = 7")
sync_nodes(late, relay)
if not IS_CONTROL:
    relay.run_command("gc", "--older-than", "0s")
laptop.run_query("UPDATE doses SET amount = 5")
clinic.run_query("DELETE FROM doses")
sync_nodes(clinic, laptop)
restore = clinic.commit_statements(f"CALL mesh_resolve('{clinic.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
sync_nodes(clinic, relay)
relay.run_query(f"CALL mesh_revert('{restore}')")
actual = relay.run_query("SELECT * FROM doses")
report_result(actual == [["1", "5"]], [["1", "5"]], actual)
