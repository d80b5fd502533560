"""A branch inserts and deletes a test entry, and is merged. That hides the patient whom an offline node has inserted under the same key, in a conflict.

In the control, the patient arrives before the merge.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))")
server.commit_statements("CALL mesh_branch('trial')", "USE `main@trial`", "INSERT INTO patients VALUES (7, 'test entry')", "DELETE FROM patients", "USE main")
laptop.run_query("INSERT INTO patients VALUES (7, 'Ada')")
if IS_CONTROL:
    sync_nodes(server, laptop)
server.run_query("CALL mesh_merge('trial')")
sync_nodes(server, laptop)
rows = laptop.run_query("SELECT * FROM patients")
report_result(rows == [["7", "Ada"]], [["7", "Ada"]], rows)
