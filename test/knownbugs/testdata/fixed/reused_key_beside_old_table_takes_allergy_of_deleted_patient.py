"""After a migration has copied patients and kept the old table, Ada is deleted and Bob gets her key. He equals her in most columns, so he counts as her copy.

An offline node's allergy of Ada then belongs to Bob, without a conflict. Format 4 opens a `foreign_key` conflict. The control drops the old table first.
"""

from harness import IS_CONTROL, Node, assert_rows_or_conflict, create_cluster, sync_nodes

[server] = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40), born DATE, clinic INT DEFAULT 1, is_active BOOLEAN DEFAULT TRUE, deleted_at DATETIME)",
    "CREATE TABLE allergies (id INT PRIMARY KEY, patient_id INT, substance VARCHAR(20), CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients (id, name, born) VALUES (1, 'Ada', '1950-01-01')",
    "CREATE TABLE people LIKE patients",
    "INSERT INTO people SELECT * FROM patients",
    "ALTER TABLE allergies DROP FOREIGN KEY owner",
    "ALTER TABLE allergies ADD FOREIGN KEY (patient_id) REFERENCES people (id)",
    *(["DROP TABLE patients"] if IS_CONTROL else []),
)
laptop = Node("laptop", server)
laptop.run_query("INSERT INTO allergies VALUES (1, 1, 'penicillin')")
server.commit_statements("DELETE FROM people WHERE id = 1", "INSERT INTO people (id, name, born) VALUES (1, 'Bob', '1999-09-09')")
sync_nodes(laptop, server)
assert_rows_or_conflict(server, "SELECT name, substance FROM people JOIN allergies ON patient_id = people.id", [])
