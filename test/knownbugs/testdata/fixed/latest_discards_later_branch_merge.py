"""Under `latest` the highest version is shown: by priority, then by clock (conflicts.md, "Policies"). Two merges have equal priority.

Two branches of one node change a `latest` column. The second writes later and merges later, but the column keeps the value of the first, and no
conflict is open. The control makes the same two merges on two nodes, which then sync, and shows the later value.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, risk VARCHAR(10))", "CALL mesh_set_policy('patients', 'risk', 'latest')", "INSERT INTO patients VALUES (1, 'none')")
second_node = b if IS_CONTROL else a
a.run_query("CALL mesh_branch('monday')")
second_node.run_query("CALL mesh_branch('tuesday')")
a.commit_statements("UPDATE `main@monday`.patients SET risk = 'low'", "CALL mesh_merge('monday')")
second_node.commit_statements("UPDATE `main@tuesday`.patients SET risk = 'high'", "CALL mesh_merge('tuesday')")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT risk FROM patients", [["high"]])
