"""Under `latest` the later write is shown, and a schema change rewrites no row.

Two nodes write a dose under `latest`, and the later one stands on both, in no conflict. After `gc`, the column gets the policy `max`. Both nodes then show the
dose that had lost, with no write, conflict or warning. The control sets the policy `conflict`, which keeps the shown value.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "CALL mesh_set_policy('prescriptions', 'dose', 'latest')", "INSERT INTO prescriptions VALUES (1, 5)")
laptop.run_query("UPDATE prescriptions SET dose = 100")
server.run_query("UPDATE prescriptions SET dose = 10")
sync_nodes(server, laptop)
server.run_command("gc", "--older-than", "0s").check_returncode()
expected_rows = server.run_query("SELECT dose FROM prescriptions")
server.run_query(f"CALL mesh_set_policy('prescriptions', 'dose', '{'conflict' if IS_CONTROL else 'max'}')")
assert_rows_or_conflict(server, "SELECT dose FROM prescriptions", expected_rows)
