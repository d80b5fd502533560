"""A migration copies a table, truncates it and drops it. A laptop's edit that arrived between the copy and the TRUNCATE is lost without a conflict.

The control omits the TRUNCATE.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none'), (2, 'none')")
server.set_drop_cutoff()
laptop.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
server.commit_statements("CREATE TABLE new_patients (id BIGINT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO new_patients SELECT * FROM patients")
sync_nodes(server, laptop)
if not IS_CONTROL:
    server.run_query("TRUNCATE TABLE patients")
server.run_query("DROP TABLE patients")
assert_rows_or_conflict(server, "SELECT allergy FROM new_patients WHERE id = 1", [["penicillin"]])
