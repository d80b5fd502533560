"""After a migration has copied patients and kept the old table, a branch's REPLACE of a patient with a visit does not merge, although the node has changed nothing.

The node keeps the old phone, with a `delete` and a `unique` conflict. Format 4 merges it. The control drops the old table before the branch.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

[node] = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40), phone VARCHAR(20), chart VARCHAR(9))",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, CONSTRAINT owner FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO patients VALUES (1, 'Ada', '111', 'C1')",
    "INSERT INTO visits VALUES (1, 1)",
    "CREATE TABLE people LIKE patients",
    "INSERT INTO people SELECT * FROM patients",
    "ALTER TABLE visits DROP FOREIGN KEY owner",
    "ALTER TABLE visits ADD FOREIGN KEY (patient_id) REFERENCES people (id)",
    *(["DROP TABLE patients"] if IS_CONTROL else []),
)
node.commit_statements("CALL mesh_branch('reload')", "USE `main@reload`", "SET foreign_key_checks = 0", "REPLACE INTO people VALUES (1, 'Ada', '222', 'C1')")
node.commit_statements("SET foreign_key_checks = 1", "USE main", "CALL mesh_merge('reload')")
expected, actual = ("222", []), (node.get_value("SELECT phone FROM people"), list_conflicts(node))
report_result(actual == expected, f"(phone, conflicts)={expected}", actual)
