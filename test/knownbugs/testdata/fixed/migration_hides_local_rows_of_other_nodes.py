"""A drop's conflict holds each write that it had not seen, and local rows are durable.

A job queue is node-local. A server replaces a column by ADD, UPDATE and DROP, as a migration does. The UPDATE reaches only the server's rows, and the
drop all nodes. After a sync, a laptop's queued job has no payload, and neither mesh_conflicts nor mesh_local_conflicts lists it. The laptop cannot copy the
value any more. The control renames the column.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

EXPECTED = "the payload in the table or a conflict, or a refusal"
server, laptop = create_cluster(2, "CREATE TABLE jobs (id INT PRIMARY KEY, payload VARCHAR(40))", "CALL mesh_set_local('jobs')")
laptop.run_query("INSERT INTO jobs VALUES (1, 'send referral 17')")
try:
    if IS_CONTROL:
        server.run_query("ALTER TABLE jobs CHANGE payload body TEXT")
    else:
        server.commit_statements("ALTER TABLE jobs ADD body TEXT", "UPDATE jobs SET body = payload", "ALTER TABLE jobs DROP payload")
except SqlError as error:
    report_result(True, EXPECTED, error)
sync_nodes(server, laptop)
rows = laptop.run_query("SELECT * FROM jobs")
conflicts = laptop.run_query("SELECT id FROM mesh_conflicts") + laptop.run_query("SELECT id FROM mesh_local_conflicts")
report_result("referral" in str(rows) or bool(conflicts), EXPECTED, f"rows={rows}, conflict_count={len(conflicts)}")
