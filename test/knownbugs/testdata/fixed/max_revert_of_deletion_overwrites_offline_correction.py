"""A revert never overwrites a later edit, even one on an offline laptop.

The server deletes a row by mistake, and reverts that. An offline laptop then corrects a typing error in its `max` column to a lower value.
After a sync the typing error is back, and no conflict is open. `restore` in place of the revert does the same. The control omits the deletion and its revert.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, last_visit DATE)", "CALL mesh_set_policy('patients', 'last_visit', 'max')", "INSERT INTO patients VALUES (1, '2062-05-01')"
)
if not IS_CONTROL:
    deletion = server.commit_statements("DELETE FROM patients WHERE id = 1")
    server.run_query(f"CALL mesh_revert('{deletion}')")
laptop.run_query("UPDATE patients SET last_visit = '2026-05-01'")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT last_visit FROM patients", [["2026-05-01"]])
