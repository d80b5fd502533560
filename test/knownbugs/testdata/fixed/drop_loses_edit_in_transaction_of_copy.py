"""A migration copies a table, and then edits the old table in the same transaction. The drop of the old table loses that edit without a conflict.

The control commits the copy before the edit.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster

(server,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none'), (2, 'none')")
server.set_drop_cutoff()
server.commit_statements("CREATE TABLE new_patients (id BIGINT PRIMARY KEY, allergy VARCHAR(20))", "BEGIN", "INSERT INTO new_patients SELECT * FROM patients")
if IS_CONTROL:
    server.run_query("COMMIT")
server.commit_statements("UPDATE patients SET allergy = 'penicillin' WHERE id = 1", "COMMIT")
server.open_connection().run_query("DROP TABLE patients")
assert_rows_or_conflict(server, "SELECT allergy FROM new_patients WHERE id = 1", [["penicillin"]])
